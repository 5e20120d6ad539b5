"""What people and spreadsheets do to a file of taps."""

import re
import runpy
from argparse import Namespace
from contextlib import closing
from pathlib import Path

import pytest
from test_examples import EXAMPLES, charge

from tollway import Folder, MalformedError, read_csv

HEADER = "tap,rider,amount\n"
TWO_TAPS = HEADER + "gate-7/1,40,5\ngate-7/2,41,6\n"
TWO_FARES = [("gate-7/1", 40, 5), ("gate-7/2", 41, 6)]


def stored(
    tmp_path: Path, *files: str, form: str = "gate-7/[0-9]+", ids: str = "text"
) -> tuple[list[tuple[str, int, int]], str]:
    """The fares that these files of taps leave in one database, and what is said of them."""
    example, taps, said = runpy.run_path(str(EXAMPLES / "fares.py")), tmp_path / "taps.csv", ""
    options = Namespace(taps=taps, tap_form=re.compile(form), ids=ids)
    with closing(example["open_database"](":memory:")) as database:
        for file in files:
            taps.write_bytes(file.encode())
            try:
                example["store_taps"](database, options)
            except (ValueError, MalformedError) as error:
                said += str(error)
        return list(map(tuple, database.execute("SELECT tap, rider, amount FROM fares"))), said


@pytest.mark.parametrize(
    "file",
    [
        "\ufeffTap;Rider;Amount\r\ngate-7/1;40;5\r\n;;\r\ngate-7/2;41;6\r\n",
        "Monday,,\n\nrider, amount, tap\n40, 5,gate-7/1\n41, 6,gate-7/2\n,,\n",
        '"tap"\t"rider"\t"amount"\n"gate-7/1"\t40\t5\n"gate-7/2"\t41\t6\n',
    ],
)
def test_taps_that_are_saved_another_way_are_the_same_taps(tmp_path: Path, file: str) -> None:
    assert stored(tmp_path, file) == stored(tmp_path, TWO_TAPS, file) == (TWO_FARES, "")


@pytest.mark.parametrize(
    "label",
    [
        "Total",
        "Grand total:",
        "Anna Result",
        "Summe",
        "2027-01-09 Итог",
        "小計",
        "n",
        "D1",
        "gate-7",
    ],
)
@pytest.mark.parametrize("rest", ["81,11", "2,11", "41,6", ",11"])
def test_a_row_of_totals_is_not_a_fare(tmp_path: Path, label: str, rest: str) -> None:
    fares, said = stored(tmp_path, f"{TWO_TAPS}{label},{rest}\n")
    assert not fares and said.startswith("line 4: ")


def test_a_file_with_a_subtotal_charges_nobody(folder: Folder, tmp_path: Path) -> None:
    assert charge(folder.path, tmp_path, f"{TWO_TAPS}gate-7,41,6\n", form=None) == (1, [])
    sums = f"{HEADER}101,40,5\n102,41,6\n203,81,11\n"
    assert charge(folder.path, tmp_path, sums, "--ids=integers", form="[0-9]+") == (2, [])
    assert charge(folder.path, tmp_path, None) == (0, [])
    assert charge(folder.path, tmp_path, TWO_TAPS, form=None) == (0, ["paid: 2"])


@pytest.mark.parametrize("ids", ["text", "bracketed"])
@pytest.mark.parametrize(
    ("tap", "saved"),
    [
        ("2027010906450001", "2.02701E+15"),
        ("2027010906450001", '"2,02701E+15"'),
        ("2027010906450001", "2027010906450000"),
        ("2027010906450007", "2027010906450010"),
        ("000123", "123"),
        ("123", "000123"),
        ("000123", '="000123"'),
        ("1041.10", "1041.1"),
        ("+4915112345", "4915112345"),
        ("MAR-1", "Mar-01"),
        ("a", "#REF!"),
        ("a", "a\0"),
        ("a", "\ufeffa"),
        ("12e45", "1.20E+46"),
    ],
)
def test_a_tap_that_a_sheet_changed_is_not_another(
    tmp_path: Path, tap: str, saved: str, ids: str
) -> None:
    files = (f"{HEADER}{it},20,250\n" for it in (f"[{tap}]", saved))
    fares, said = stored(tmp_path, *files, form=".*", ids=ids)
    assert fares == ([(tap, 20, 250)] if ids == "bracketed" else [])
    assert "spreadsheet" in said


def test_a_rider_may_pay_the_same_fare_again(tmp_path: Path) -> None:
    rows = "gate-7/1,20,250\ngate-7/2,20,250\ngate-7/3,20,500\n"
    fares, said = stored(tmp_path, HEADER + rows)
    assert len(fares) == 3 and not said


@pytest.mark.parametrize("amount", ["250,5", "12,50", "1,250", "1,250.00", "12,50 €"])
def test_the_rest_of_an_amount_is_not_taken_for_another_column(tmp_path: Path, amount: str) -> None:
    header, others = "tap,rider,amount,route\n", 'gate-7/2,21,"300",5\ngate-7/3,22,400,N5\n'
    fares, said = stored(tmp_path, f"{header}gate-7/1,20,{amount}\n{others}", header + others)
    assert fares == [("gate-7/2", 21, 300), ("gate-7/3", 22, 400)]
    assert said.startswith("line 2: `amount` may be")


@pytest.mark.parametrize(
    ("file", "cause"),
    [
        ("", "is empty"),
        ("\r\n", "is empty"),
        (HEADER, "no rows"),
        ("gate-7/1,40,5\n", "has no header"),
        (f"gate-7/1,40,5\n{HEADER}", "line 1: move it below the header"),
        (f"{HEADER}gate-7/1,40,1.000\n", '`amount` is "1.000"'),
        (f"{TWO_TAPS}gate-7/3,40,0\n", "line 4: no rider 40 can be charged 0"),
        (f"{TWO_TAPS}gate-7/3,{2**32},5\n", "line 4: no rider"),
        (f"{TWO_TAPS}gate-7/1,40,6\n", "line 4: 'gate-7/1' came earlier"),
        (f"{TWO_TAPS}gate-7/3,40,25", "line 4: the file ends without a line break"),
        (f"{TWO_TAPS}gat", "line 4: it stops before the last column"),
        (f'{HEADER}"a\ngate-7/1,31,900\nc",30,250\n', "line 2: a quoted value runs on"),
        (f'{HEADER}"a\ngate-7/1,31,900\nc",30,250"\n', "line 2: a quoted value runs on"),
        ('tap,rider,amount,"note\ngate-7/1,31,900,x\nend"\n', "line 1: a quoted value runs on"),
        ('tap,rider,amount,note\na,1,2,x\r"a\ngate-7/1,31,900,x\nend"\n', "line 3: a quoted"),
    ],
)
def test_a_faulty_file_is_refused_with_its_cause(tmp_path: Path, file: str, cause: str) -> None:
    fares, said = stored(tmp_path, file, form=".*")
    assert not fares and cause in said


def test_the_reader_gives_the_columns_that_are_asked_for_by_line(tmp_path: Path) -> None:
    (file := tmp_path / "refunds.csv").write_text(f"Sum;Ticket no\n\n{2**64 - 1};7\n")
    rows = read_csv(file, {"ticket_no": "id", "sum": "money"}, ids="integers")
    assert rows == {3: ("7", 2**64 - 1)}
