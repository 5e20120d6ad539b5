# In the Python client, a long `resolve` shut out new fares

Found by an independent tester. It broke P6.

**How it showed.** A back end resolved 30,000 old fares over 1 Mbit/s, as the guide advises after a crash, and delivered one new fare a second. All 20 new ones expired.

**Cause.** Submissions and look-ups have a backlog each, and share the window of the link. Whichever had filled it filled it again as soon as there was room. So a backlog of fares also shut out `resolve`.

**Fix.** Room is offered to submissions first, but look-ups may always have one request under way. In the same run all 20 were then paid within about a second.

**Cost.** While new fares fill the link, a `resolve` has one request at a time. In a model it then takes twice as long, and with a third of the nodes silent it may need a longer timeout.
That one request also takes room from a backlog: where one barely fitted the link, three times as many of its fares expired, in two runs on a busy machine.

**Tests.** In `sdk/python/tests/test_links.py`: `test_a_long_resolve_leaves_the_link_to_new_fares` and `test_a_resolve_is_answered_while_new_fares_fill_the_link`.
