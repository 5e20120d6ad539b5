"""What a spreadsheet does to a file of taps."""

from pathlib import Path

import pytest
from test_examples import stored

HEADER = b"tap,rider,amount\n"


@pytest.mark.parametrize("label", ["Total", "Sum", "Ergebnis"])
@pytest.mark.parametrize("riders", [(3, 2, 5), (63, 47, 110)], ids=["counted", "summed"])
def test_no_subtotal_is_a_fare(tmp_path: Path, label: str, riders: tuple[int, ...]) -> None:
    monday = f"a,20,250\nb,21,250\nc,22,300\nMonday {label},{riders[0]},800\n"
    tuesday = f"d,23,250\ne,24,400\nTuesday {label},{riders[1]},650\nAll,{riders[2]},1450\n"
    fares, faults = stored(tmp_path, HEADER + (monday + tuesday).encode())
    assert [tap for tap, *_ in fares] == list("abcde")
    assert [fault.split()[1] for fault in faults.splitlines()] == ["5", "8", "9"]


def test_nor_is_the_subtotal_of_one_fare(tmp_path: Path) -> None:
    fares, faults = stored(tmp_path, HEADER + b"a,20,250\nMonday Total,1,250\n")
    assert fares == [("a", 20, 250)] and "row of totals" in faults


@pytest.mark.parametrize(
    ("tap", "saved"),
    [
        ("2027010906450001", "2.02701E+15"),
        ("2027010906450001", '"2,02701E+15"'),
        ("2027010906450001", "2027010906450000"),
        ("000123", "123"),
        ("a", "#REF!"),
        ("12e45", "1.20E+46"),
    ],
)
def test_a_tap_that_a_sheet_changed_is_not_another(tmp_path: Path, tap: str, saved: str) -> None:
    fares, faults = stored(tmp_path, *(HEADER + f"{it},20,250\n".encode() for it in (tap, saved)))
    assert fares == [(tap, 20, 250)]
    assert faults.startswith("line 2 is not charged") and "spreadsheet" in faults


@pytest.mark.parametrize("saved", ["a\0", "\ufeffa"])
def test_nor_is_one_with_an_unseen_character(tmp_path: Path, saved: str) -> None:
    fares, faults = stored(tmp_path, HEADER + f"a,20,250\n{saved},20,250\n".encode())
    assert fares == [("a", 20, 250)] and "unseen character" in faults
