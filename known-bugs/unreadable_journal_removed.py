"""D16: a vote journal that was set aside stays.

One validator of four restarts while the reads of its data/votes fail with EIO. No byte is damaged. Once it votes
again, the two files that it had must still be somewhere in `data/`, or be in use again. With `control`, no read
fails, and the journal is set aside because it is an old copy.
"""

import re
import time

from harness import transfers
from harness.forks import put_back, take_copy
from harness.net import main
from harness.scenario import until


def scenario(net, control):
    data = net.folder(3) / "data"

    def contents(pattern):
        return {path.read_bytes() for path in data.glob(pattern) if path.is_file()}

    net.launch(interval=500)
    copy = take_copy(net)
    net.lanes_open(*net.nodes)
    transfers.pay(net, 20_000)
    net.kill(3)
    if control:
        put_back(net, copy, "data", nodes=[3])
    journal = contents("votes/*")
    with net.failing_reads([] if control else data.glob("votes/*")) as env:
        net.start(3, env=env)
        is_aside = until(lambda: re.search("journal aside|journal is old", net.log(3)), 20)
        time.sleep(1)
    if not is_aside:
        return False, "the journal was not set aside"
    if net.procs[3].poll() is not None:
        net.start(3)
    net.ready(3)
    net.stop(3)
    kept = len(journal & contents("**/*"))
    return kept < len(journal), f"the journal was set aside, and {kept} of its {len(journal)} files are left"


main(scenario)
