# The quorum's round runs beside the batch

**Problem.** P4 lets a node accept a transfer only within k blocks of every certificate, and it can know that only from a quorum's answers to a question that left
[after the request came](bugs/bug-admitted-while-behind.md). Every transfer waited for that round before it was even checked. Among 100 validators in five sites that took 80 ms on average,
of a p99 of 780: a round may start only every 100 ms, and then takes a round trip. By arithmetic the rounds were 198,000 messages a second.

| Option | Verdict |
|---|---|
| Send at once whenever the old lease is held, and answer after the round | With short blocks a node is k + 1 behind well within its lease. It would send transfers on though no clock had failed, and could not refuse them |
| Promises alone, with no round | In a prototype with four validators and the gap of 100, the p99 fell from 686, 691 and 695 ms to 592, 598 and 606. But a suspended machine would wake and call transfers accepted while far behind |
| **Promises decide the sending, and the round the answer** | Chosen |
| The vote guard's messages as the round | They come once a block, and name no question. An old one that was delayed looks like a new one |
| Frames as the round | Each would have to echo every peer's latest question, which is the n² that frames should lose. A claim to hold a new batch is such an echo, but not for rows that are queued or forwarded, or for followers. Not built |
| The certificate as the round | It costs no message. But refusals would wait for a block too, and clients take a late first answer for a slow link. Not built |

**How it works.** A validator that answers "voted h" does not vote to finalize above h + 2 for 1.5 intervals. It keeps no list of answers: the promise runs from when it last could have given that one.
A gateway with a quorum's promises, which has executed H + 2 - k, hands rows to its mempool at once. Otherwise it waits for the round, as before. That is so with k below 3, and while execution is over a block behind.

If rows were sent on and the round then fails, the request ends as `unconfirmed`. We had thought that this needed a stopped clock. It also happens in the first 0.7 s after a node is cut off, when the promises are true and no answer comes.
A node whose clock had stopped could also catch up during the round, and then gave the refusals that it had made while behind, such as `unknown_account` for an account that was open.
So if the round shows that the rows may have been judged over k blocks back, such refusals become `not_ready`. Rows that were accepted stay so, which is a known bug, though blocks judge them again.
Failing the whole request was rejected, since the round's bound is later than the request, and liars can raise it by a block.
A restarted validator forgets its promises. At worst that turns a `not_ready` into an `unconfirmed`.

**Gain.** With 48 validators on one machine, 20 ms apart, at 2,000/s, three runs each in turn: the mean wait at intake fell from 28, 27 and 27 ms to 2, and the p99 from 684, 674 and 693 ms to 650, 659 and 652.
The audits were clean. The new build also had [the lighter mempool](lighter-mempool.md), which saves microseconds at that rate. It has not been timed among 100.

**Fewer messages.** A round that only confirms is in no hurry, so those are 2.5 times as far apart, up to half an interval. Among 100 that is four rounds a second, and by arithmetic 79,200 messages. The lease alone needs 39,600.

**Costs.** Among 100, a request's first answer takes up to 280 ms, where it took up to 130. A transfer that just catches a block can wait for that, which moves the shortest waits and not the longest.
A validator that skips three blocks or more holds its next vote to finalize back for 0.75 s, and a chain that is late makes up time at no more than 4/3 of its pace.

**Tests.** `a_fare_is_sent_on_before_the_quorum_answers_and_is_accepted_only_after`, `a_node_whose_clock_has_stopped_neither_accepts_nor_refuses_what_it_sent_on_while_behind`,
`a_vote_waits_only_if_it_is_over_two_above_a_recent_answer`.

## A node that catches up during the round

At first the round's bound was compared with the node's state when the round ended. A node that woke from suspension judged rows by its old state, caught up, and then called an overdraft accepted.
The bound is now compared with the state that judged them too. A healthy gateway that is exactly k behind may therefore answer `unconfirmed`, which costs its client a resend.
