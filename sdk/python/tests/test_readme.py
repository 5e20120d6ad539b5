"""The program in the project's README pays, as it is written."""

import os
import re
import subprocess
import sys
from pathlib import Path

from program import ROOT, running_nodes

import tollway


def test_the_readmes_program_pays(tmp_path: Path) -> None:
    (program,) = re.findall(r"```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    (tmp_path / "pay.py").write_text(program)
    environment = os.environ | {"PYTHONPATH": str(Path(tollway.__file__).parents[1])}
    with running_nodes(tmp_path / "devnet", "--accounts", "100", "--burn-us", "0"):
        printed = subprocess.check_output([sys.executable, "pay.py"], cwd=tmp_path, env=environment)
    assert re.fullmatch(rb"paid in block \d+\n", printed)
