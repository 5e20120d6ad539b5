# One backoff

**Problem.** Five things adjusted the leader's bound or the engine's timeouts: strikes, reported sync times, a belief in the slowest report, a doubling of the engine's timeouts, and the long terms of an outage.
The general ones stopped at 11 and 4 times, so each slower case got its own detector, and [liars found the gaps between them](bugs/bug-slow-disks-outlast-every-view.md).

**Decision.** Strikes set both, and may go on to half a minute. [The rules](../docs/design/leaders.md#the-backoff) know nothing of disks. The long terms of an outage stay, since they bound memory and judge no leader.

Each row adds to the one before, and was run against the simulated scenes of slow disks and outages.

| Tried | What happened |
|---|---|
| Any missed deadline goes on raising the bound, and a validator's return makes four terms short | Outages climbed to the longest bound too, though waiting could not help. There were 15 terms in 200 s, and each recovery needed the rule for returns |
| Beyond the ninth strike, only a term whose votes came late counts | Outages stay at about 2 s a term, and the rule for returns went. A liar can send late votes, so beside a crash it can still make terms take half a minute |
| The leader waits for its parent's commit with no limit, and only then starts on half its bound | Before this, syncs of 2 s and a liar that never finalized left a gateway unserved. By our reading, the bound was long enough for empty blocks, and too short for the leader's wait for batches |
| Skip ahead by how long two terms took to end | Without it, syncs of 1 s took 11 terms and 29 s to settle among four. Even the short terms lasted 2 to 4 s, since ending one takes syncs too. Among 100 it would have been about 17 terms more |

**Wrong guesses.** We expected a doubling for each f + 1 terms to be enough. That is 68 terms from 2 s to 8 s among 100. We also first shared strikes at f + 1, which would have let the liars and one slow validator set everyone's bound.
And we took it that liars could not put off the end of a term with no commit. Five `slow-quorum` liars in a row among 31 did, skipped steps by it, and made a gap of 6.2 s. Leaving out their grace still gave 4.5 s, with a bound of
716 ms after three terms. So a term must now outlast its deadline by a bound and an interval.
Late terms also added up however far apart they were. In tests that pause each honest leader to give a liar its turn, the bound reached 20 s. So it passes the ninth strike only after f late terms with no quick commit.
The engine's timeout had also been cutting terms short at nine strikes. Always stretching it made a dead leader cost 2.8 s where it had cost about 1.8, so it is not stretched on a quick chain.

**What it costs.** Disks that all turn slow together used to be allowed for after three syncs, and now cost a few terms first. A network that stays slow loses a term each time that the bound is tried lower, which settles at once in eight minutes.
Where liars vote only to end terms, no steps are skipped, and among 100 the pause would be minutes. That was worked out, and not run.

**Why honest leaders were evicted in a row.** A new leader cuts up to 275 ms before its first block's date, and cuts again an interval after that date. A batch that just missed the first cut was up to 775 ms old at the second,
which is past its deadline. The leader was evicted just after a commit, and that put its successor in the same place, until strikes had raised the bound. We had blamed slow voters. It showed in a simulated
`just-in-time` run with no slow machine at all, once the bound had lost its seven syncs. Such work is now owed from the first block's date. Not cutting early would also do, but would give each liar in a row that much longer.

**Also changed.** A silent leader's last block gets no grace, since it has had a bound already. A block that seems overfull, and a damaged balance, no longer make a voter end the term. [We had thought](abstaining.md) that the first would come up
in every view, but it rests on budgets that change with each frame. A block dated over a view's length ahead of the voter's clock still does.

## On real processes

At a8575f6, before capacity went only to validators that vote, one run each.

- **The small model's crash** of the leader and the next two, with round trips of 50 ms: the longest commit gap was 1,420 ms, and no other term ended. An earlier version, without the rule for a first block's date, had 1,310 ms and lost two more.
- **5 liars of 16 that lead first,** at half of capacity: no commit gap was over 2.8 s in nine attacks. The machine had four times as many busy threads as cores, and five attacks missed a p99 of 1 s.
  Two of those missed it by about 50 ms, and gave 608 and 622 ms on quiet cores, with only the liars evicted. The three in which liars cast no votes gave 2.9, 16 and 85 s, and at e9c0747 on quiet cores 712, 617 and 645 ms, with only the liars evicted. `just-in-time` then gave 938 ms.

## One factor

**Problem.** Late fixes had given the long bounds three rules of their own: a second rate of growth, a count of late terms, and restoring a bound that had fallen too far. And among 100, liars that vote only to end terms
could pause payments for minutes beside one very slow disk, since it took 34 terms to pass 2 s and 34 more to quadruple that.

**First choice.** Every strike multiplies the bound by one factor, which shrinks as f grows. No rule can be quick for a slow disk and cheap for a row of liars, since they look alike. These times are worked out for 100 validators,
with each term lasting its bound. They were not run.

| | Two rates | One factor, 1.17 |
|---|---|---|
| Until the bound is 2 s | 5 s | 12 s |
| Until it is 8 s | About 210 s | **48 s** |
| 10 liars in a row | 8 s | **3 s** |
| All 33 in a row | 67 s | 147 s |

Liars that are drawn at random almost never make a row of ten. Up to 39 validators, the first nine strikes are as they were.

**That was wrong among 100, and the quick first steps are back.** Under `scatter,no-votes` on slow machines, a commit needed about a second. Nine terms failed in a row while the bound crept up, nothing committed for 5 s,
and the backlog kept the p99 at 13.5 s. Other changes were in that run too. We had weighed rows of liars against slow disks, and overlooked the common case of a quorum that is three times slower than usual.
Now only strikes beyond the ninth have the small factor. By the same arithmetic, 2 s takes 5 s, 8 s takes 136 s, and rows of 10 and 33 get 8 and 107 s. So the pause beside a very slow disk is still a known issue.

**What failed.** Without skipping steps, three scenes of slow disks failed. Skipping on one slow term, by at most 4, 8 or 16 times, always left one of them failing. So two slow terms in a row still skip.

**A leader was evicted long after a network had slowed.** With syncs of 250 ms, the ninth leader lost its term after 11 to 16 s, in every seed. A term's first block needs about five syncs. A batch that just misses a cut
needs eight or nine, since it also waits for the next view, and the deadline allowed only an interval for that wait. So some bounds fitted nearly every block. The deadline now allows a raised bound twice.
We also thought of letting slow commits raise the bound, but a lying leader can make its own commits slow.

## A bound that follows the pause

To end the pause beside a very slow disk sooner, the bound could be at least some part of the time since the last commit. We worked that out for 100 validators, as above, and did not build it:

| The bound is at least | Until it is 8 s | 10 liars in a row | 20 | All 33 |
|---|---|---|---|---|
| As it is | 137 s | 8 s | 40 s | 108 s |
| A seventh of the pause | 57 s | 8 s | 44 s | 249 s |
| A third | 25 s | 8 s | 141 s | 99 minutes |

A seventh would pass `known_bug_among_a_hundred_liars_beside_a_very_slow_disk_pause_payments_for_minutes`, but every fare would still expire, and a row of liars could pause payments for over twice as long. Only a third is within a fare's life.

## The rules in full at 0.3.0

The manual has the main rules. These are all of them, as they stood in that release.

### The backoff

A term is a *strike* if its leader was evicted, or if it ended early and was *late*: votes for its blocks were still
coming after its deadline, and its leader was not silent. An eviction for expired batches is no strike, since a lying gateway can arrange those.

Three strikes are free, since a short row of liars says nothing about the network. Each further one multiplies the bound
by 1.5. Beyond the ninth it takes at least f + 1 to quadruple it, since f liars can lead in a row. The part of a
round trip beyond 30 ms is not multiplied, or slow links would count twice.

- **Ceilings.** The bound stops at about 2 s. Late terms take it on to about half a minute, once three terms have ended
  with no quick commit.
- **Skipping ahead.** Liars can keep a term with no commit going for a bound and an interval past its deadline. If two
  late ones in a row last longer, the honest validators are slow even to end a term. The bound then becomes at least
  four times what the quicker took beyond its deadline and a bound.
- **Falling.** The bound falls by a third in each minute without a strike. A strike also lasts for about ten bounds,
  since a network that is still slow loses a term each time that one is forgiven.
- **Sharing.** A validator allows as many strikes as a majority say that they have, so a restart forgets nothing.

The engine's own timeout, an interval and 1.5 s, is only a backstop. Once three terms have ended with no quick commit,
it is stretched to outlast an interval and two bounds. After 64 terms without a finalization,
terms get ever longer. A leader that knows that it cannot lead gives its term up at
once, in the first n terms after a finalization. After those it is evicted or times out, so that terms cannot race by in
an outage.

### When nothing commits

With over f faulty, say a liar and a crash, blocks can be notarized that no quorum finalizes. Once 32 are uncommitted,
each new leader proposes the last of them again (`core/voter/repeat.rs`), and the first finalization of such a *repeat*
commits them all. So no proof needs more than 31 headers, and a returning validator has at most 32 blocks to fetch.

The engine keeps every view since the last finalization, in memory and in each copy of its journal
(`vote_store/`). To slow that growth, validators stop evicting after 64 terms without a finalization, and terms double
in length with every 16 more (`core/leaders/rest.rs`). A day then has about 230 terms, and a century under 1,000.

When any validator begins to vote again, a round of terms has the usual length, so its return or restart ends the outage
at once. If the fault ends in another way, the chain may wait for the term's end, which is about a twentieth of the
outage.

## A backoff that does not only rise

**Problem.** Each liar in a row inherits the last one's bound, so 33 get 107 s. Luby's sequence (1, 1, 2, 1, 1, 2, 4, …) would give them 19 s. The independent search for causes ran it with 12 `postpone` liars among 37, and the gap fell from 16.2 to 8.1 s.

**Not kept.** [The patch](trials/luby-backoff.patch) has its rules, which were run behind a switch against ten simulated scenes of slow disks, one seed each:

| | Pass | Fail |
|---|---|---|
| The rising backoff | 10 | |
| Luby's | 9 | One clock is slow, and a disk that every block needs: a fare is not paid in 25 s |
| Luby's, after two free strikes | 8 | The same, and the fare that must outlive the first meeting of a liar and a very slow disk |

Those failures were not traced. Three things stand in its way, all reasoned:

- **A peak that fails once falls to the least bound.** A slow network often has a bound that fits most blocks, and must then climb the whole sequence again.
- **Strikes are shared as a count.** Nodes of 0.4.0 would read it as another bound, and validators whose counts differ miss each other's peaks.
- **It would not reach 20 s by itself.** Each `postpone` liar also uses up a block's place, so 33 take about 25 s. Refusing an empty first block does not help, since a liar can fill it and still keep it from being final.
  A new leader would have to repeat that block, and voters refuse any other, which leaders of 0.4.0 would not pass.
