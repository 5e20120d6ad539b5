# Tuning slices among 100

**The question.** Which changes to the leader's policy, the lanes and execution shorten the slowest waits with slices, each by itself? And with 33 killed or lying, where does each lane's room go, and what evicts a live leader?
Among four, slices already give about 150 ms. What they lose among 100 comes from the cost of 100 machines' votes and claims, and from the slowest of those machines. One machine holds about ten validators at the peak, so only the full network can say.
