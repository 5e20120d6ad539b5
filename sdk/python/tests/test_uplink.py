"""The window on uploads, against a model of a link in simulated time."""

import time

import httpx
import pytest
from test_vectors import SPEC

from tollway.node import Node
from tollway.uplink import Uplink, Upload

STEP = 0.01

#: How long a node waits for the body of a request.
RECEIVE_TIMEOUT = 10


class Link:
    """Requests share it equally. What does not arrive in time goes back to the backlog."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, rows_a_second: float) -> None:
        self.rows_a_second, self.round_trip, self.now = rows_a_second, STEP, 0.0
        self.backlog = self.requests = 0
        self.uplink = Uplink()
        self.nodes = [Node(SPEC, httpx.AsyncBaseTransport(), str(name)) for name in range(4)]
        #: By number: the upload, the rows still to send, and when it is answered.
        self.sent: dict[int, Upload] = {}
        self.unsent: dict[int, float] = {}
        self.answered_at: dict[int, float] = {}
        monkeypatch.setattr(time, "monotonic", lambda: self.now)

    def step(self) -> None:
        while self.backlog and (rows := min(self.uplink.room(self.now), self.backlog)):
            self.backlog, self.requests = self.backlog - rows, self.requests + 1
            self.sent[self.requests], self.unsent[self.requests] = self.uplink.begin(rows), rows
        self.now += STEP
        share = self.rows_a_second * STEP / max(len(self.unsent), 1)
        for number, upload in list(self.sent.items()):
            if number not in self.unsent:
                if self.now >= self.answered_at[number]:
                    del self.sent[number]
                    self.uplink.answered(upload, self.nodes[number % 4])
            elif self.unsent[number] <= share:
                del self.unsent[number]
                self.answered_at[number] = self.now + self.round_trip
            elif self.now >= upload.left_at + RECEIVE_TIMEOUT:
                del self.sent[number], self.unsent[number]
                self.uplink.end(upload)
                self.backlog += upload.rows
            else:
                self.unsent[number] -= share

    def carry(self, rows: int) -> float:
        """How long they take, up to a minute."""
        began_at, self.backlog = self.now, rows
        while (self.backlog or self.sent) and self.now < began_at + 60:
            self.step()
        return self.now - began_at


@pytest.mark.parametrize("rows_a_second", [70, 140, 280, 1100])
def test_a_new_clients_backlog_crosses_a_slow_link(
    monkeypatch: pytest.MonkeyPatch, rows_a_second: int
) -> None:
    assert Link(monkeypatch, rows_a_second).carry(18 * rows_a_second) < 25


def test_a_light_flow_does_not_widen_the_window_for_a_later_backlog(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    link = Link(monkeypatch, 550)
    for _ in range(1000):
        link.carry(28)
    assert link.carry(21 * 550) < 23


@pytest.mark.parametrize("round_trip", [0.6, 1.2])
def test_a_round_trip_that_has_grown_is_not_taken_for_a_slow_link(
    monkeypatch: pytest.MonkeyPatch, round_trip: float
) -> None:
    link = Link(monkeypatch, 100_000)
    for _ in range(8):
        link.carry(1)
    link.round_trip = round_trip
    assert link.carry(60_000) < 30
