# How much a follower queues

**Problem.** `a_backlog_drains_oldest_first_with_four_followers` failed on about 2% of seeds. [Its slowest fares](bugs/bug-several-followers-under-overload.md) were accepted by a follower as the overload began.
A follower sized its queue by the last blocks, which show an overload only a block or two after it has begun. Until then it took two equal parts or more, and was then served a quarter of one in each block.

**Now** it also measures how fast its queue leaves while there is one: the transfers forwarded, over the time for which others waited for an offer, both remembered for half an interval. The queue is at most one block of that.
This replaces the rule that doubled a queue which had both refused and run dry. A queue that runs dry is not blocked, so it is then bounded only by twice what a recent block ordered for it.

| With four followers, seeds 0 to 15 | Before | Now |
|---|---|---|
| The worst wait over first in, first out, in blocks, where 4 is allowed: the median seed | 2.0 | 1.7 |
| The three worst seeds | 2.8; 3.0; 3.6 | 2.0; 2.4; 2.5 |
| Blocks full | 98.9% | 98.8% |

"Now" also has [the client that measures its gateways](measured-gateways.md), in an earlier form, so the two gains are not told apart here. It also let an empty queue grow fourfold. Sixteen seeds cannot show that a rate of 2% has gone.

**Cost.** In a full network, a follower whose queue is empty takes a burst of two blocks of what it is served, where it took one. During a stall it refuses sooner.

## Not done

- **One large request** that reaches an idle follower just before an overload is still accepted whole. Nothing can be measured before it has waited. `known_bug_a_follower_takes_no_deep_backlog_just_before_an_overload` shows it.
- **Validators keep their rules.** The same measure would cap one whose lane waits after a start. But the rig's liars that flood use that state, so it would tame them and flatter every run under lies. The client now leaves such a queue within a few blocks.
- **A client that refills once a block still starts slowly.** Letting the queue grow fourfold in each block did not mend that test, and takes deeper bursts.
- **Lending and recalling are unchanged.** In a trace with handovers, 7 to 8% of the fares entered a lane twice, most of them because a handover queues every lane's contents again.
  Among 100 under lies, gateways forwarded 69,000 a second and recalled up to 44,000 in the first ten seconds. The likely cause is that each must learn alone which 33 validators drop what they are handed. It was not traced.
- **Short-lived fares at one gateway** are [as they were](bugs/bug-older-fares-wait.md), and so is [a backlog beside a hot sender](bugs/bug-backlog-after-outage.md).
- **Late orders** need an absence for each attempt that they missed, from f + 1 validators, and each is signed and verified. So a batch that falls behind has more to do for each order, the longer it waits.
  One absence for all of an order's expired attempts would end that. It is a new question in the protocol, and was not built.
