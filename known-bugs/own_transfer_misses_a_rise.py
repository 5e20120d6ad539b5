"""E4: the clients follow changes from genesis by themselves.

After a rise of the fee, a new client that has only genesis makes a transfer and delivers it. With `control` it calls
`learn_epochs` first.
"""

import tollway

from harness.net import main
from harness.scenario import name, require


async def scenario(net, control):
    net.launch(1, 0, "--lifetime-ms", 10_000)
    spec, key = net.spec, net.key(1)
    net.change("--fee", 2, "--notice", "500ms")
    async with tollway.Client(spec, net.urls(0)) as client:
        if control:
            await client.learn_epochs()
        [outcome] = await client.deliver([tollway.Transfer.new(spec, 1, 2, 5).sign(spec, key)])
    require(name(outcome) == "Certified" or "fee_raised" in repr(outcome), repr(outcome))
    return name(outcome) != "Certified", f"the funded transfer ended as {outcome!r:.200}"


main(scenario)
