"""D10, O14: on an S3 server that ignores conditional writes, a late write empties a backup that exited with 0.

A gateway answers the first write of the index with 504, and the server carries that write out once the run has ended.
With `control` the server obeys `If-None-Match` and `If-Match`.
"""

from harness import transfers
from harness.net import main
from harness.s3 import INDEX, S3
from harness.scenario import require


def scenario(net, control):
    net.launch(1)
    transfers.pay(net, 20_000)
    net.stop(0)
    s3, held = S3(net.port + 50), []

    def hook(method, key, body, request):
        if method != "PUT":
            return None
        write = (method, key, {}, body, request.headers if control else {})
        if key == INDEX and not held:
            held.append(write)
            return 504, b"Gateway Time-out"
        return s3.apply(*write)

    s3.hook = hook
    saved = s3.run(net, "backup", 0)
    require(held, f"the index was never written: {saved.text}")
    s3.apply(*held[0])
    net.wipe(0)
    restored = s3.run(net, "restore", 0)
    blocks = len(list(net.folder(0).glob("data/blocks/0*")))
    return (
        saved.returncode == 0 and not blocks,
        f"backup exits with {saved.returncode}, and restore gives {blocks} files of blocks: {restored.text}",
    )


main(scenario)
