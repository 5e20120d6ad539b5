"""D10, O14: one part that the S3 server cannot read keeps `restore` from giving back any file.

The server has rot in one part of a snapshot, which no history needs, and answers 500 for it. In `control` it hands
out the rotten bytes instead. Either way the sound blocks should be restored, whatever the exit code.
"""

import glob
import json
import os
import shutil
import time

from harness.net import main
from harness.s3 import INDEX, S3, error
from harness.scenario import require, until


async def scenario(net, control):
    net.launch(4, 0, "--snapshot-interval", "200ms", accounts=1000)
    s3, data = S3(net.port + 50), f"{net.folder(3)}/data"
    net.json("pay", "--dir", net.dir, "--from", 1, "--to", 2, "--amount", 5)
    until(lambda: glob.glob(f"{data}/snapshots/*"), 60, "a snapshot")
    time.sleep(0.5)
    net.kill(3)
    backup = s3.run(net, "backup", 3)
    require(backup.returncode == 0, backup.text)
    files = json.loads(s3.objects[INDEX])["sections"]["snapshots"]
    require(files, "the backup has no snapshot")
    [bad] = [key for key in s3.parts() if key.endswith(files[min(files)]["parts"][0])]
    s3.objects[bad] = b"rot" + s3.objects[bad][3:]
    s3.hook = lambda method, key, *_: error(500, "InternalError") if key == bad and not control else None
    shutil.rmtree(data)
    runs = [s3.run(net, "restore", 3) for _ in range(3)]
    blocks = len(os.listdir(f"{data}/blocks")) if os.path.isdir(f"{data}/blocks") else 0
    return not blocks, f"after three runs the node has {blocks} file(s) of blocks. The first: {runs[0].text}"


main(scenario)
