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
        ("2027010906450007", "2027010906450010"),
        ("000123", "123"),
        ("123", "000123"),
        ("000123", '="000123"'),
        ("1041.10", "1041.1"),
        ("+4915112345", "4915112345"),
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


@pytest.mark.parametrize("label", ["Monday Result", "Ergebnis", "2027-01-09 Итог", "小計"])
@pytest.mark.parametrize("riders", [(1, 2, 3), (20, 43, 63)], ids=["counted", "summed"])
def test_the_subtotal_of_one_fare_is_known_in_any_language(
    tmp_path: Path, label: str, riders: tuple[int, ...]
) -> None:
    rows = f"t1,20,250\n{label},{riders[0]},250\nt2,21,250\nt3,22,400\n{label},{riders[1]},650\n"
    fares, faults = stored(tmp_path, HEADER + f"{rows}All,{riders[2]},900\n".encode())
    assert [tap for tap, *_ in fares] == ["t1", "t2", "t3"]
    assert [fault.split()[1] for fault in faults.splitlines()] == ["3", "6", "7"]


@pytest.mark.parametrize("taps", ["a,b,c", "tap-1,tap-2,tap-3", "gate 1,gate 2,gate 3"])
def test_a_rider_may_pay_the_same_fare_again(tmp_path: Path, taps: str) -> None:
    rows = "".join(f"{tap},20,250\n" for tap in taps.split(","))
    fares, faults = stored(tmp_path, HEADER + rows.encode())
    assert len(fares) == 3 and not faults


@pytest.mark.parametrize("amount", ["250,5", "12,50", "1,250", "1,250.00", "12,50 €"])
def test_the_rest_of_an_amount_is_not_taken_for_another_column(tmp_path: Path, amount: str) -> None:
    rows = f'tap,rider,amount,route\na,20,{amount}\nb,21,"300",5\nc,22,400,N5\n'
    fares, faults = stored(tmp_path, rows.encode())
    assert fares == [("b", 21, 300), ("c", 22, 400)]
    assert faults.startswith("line 2 is not charged: `amount` may be")


@pytest.mark.parametrize(
    ("faulty", "total"),
    [("c,12,0", "46,750"), ("c,12,0", "4,750"), ("c,12,-50", "46,700"), ("c,,40", "3,790")],
)
def test_a_total_is_known_though_it_counts_a_row_that_is_not_charged(
    tmp_path: Path, faulty: str, total: str
) -> None:
    rows = f"a,10,250\nb,11,250\n{faulty}\nd,13,250\nGesamt,{total}\n"
    fares, faults = stored(tmp_path, HEADER + rows.encode())
    assert [tap for tap, *_ in fares] == list("abd") and "line 6" in faults


@pytest.mark.parametrize(
    ("rows", "charged"),
    [
        ("tap-1,20,250 Ergebnis,20,250", "tap-1"),
        ("a,20,250 D1,20,250 b,21,250 c,22,400 D2,43,650", "a b c"),
        ("a,20,250 D1,1,250 b,21,300 D2,1,300 All,2,550", "a b"),
        ("a,20,250 D1,20,250 b,21,300 D2,21,300 Total,,550", "a b"),
        ("a,20,250 b,21,400 D1,41,650 c,22,300 D2,22,300", "a b c"),
        ("a,20,250 b,20,250 c,21,300 D1,61,800 d,22,5 e,22,5 D2,44,10", "a b c d e"),
        ("a,20,250 b,20,250 c,21,300 Total,,800", "a b c"),
        ("a,20,250 b,20,250 c,,250", "a b"),
        ("a,20,250 b,,250 Gesamt,20,500", "a"),
    ],
)
def test_the_other_rows_tell_the_subtotal_of_one_fare_from_a_repeat(
    tmp_path: Path, rows: str, charged: str
) -> None:
    fares, faults = stored(tmp_path, HEADER + "".join(f"{row}\n" for row in rows.split()).encode())
    assert [tap for tap, *_ in fares] == charged.split()
    assert len(faults.splitlines()) == len(rows.split()) - len(fares)


def test_a_file_that_has_both_spellings_has_two_fares(tmp_path: Path) -> None:
    first = HEADER + b"2027010906450000,20,250\nx,21,5\n"
    fares, faults = stored(tmp_path, first, first + b"2027010906450001,20,250\n")
    assert len(fares) == 3 and not faults
