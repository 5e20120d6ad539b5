# Runs

Measurements, each of the commit that it names. [The manual](../../docs) has the current figures.

| File | What was measured |
|---|---|
| [runs-up-to-0.1.0.md](runs-up-to-0.1.0.md) | The fault runs and simulations before the first release, and what each found |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | The peak, before and after the fixes since 0.2.0 |
| [what-the-fixes-cost.md](what-the-fixes-cost.md) | Every format, protocol and default that fixing the bugs below changed, and what that did to speed |
| [baseline.md](baseline.md) | The first version's figures, and its commit |
| [figures-of-0.2.0.md](figures-of-0.2.0.md) | The targets, the roofline and the clients' calls, as the manual had them before 0.3.0 was measured |
| [figures-up-to-0.1.0.md](figures-up-to-0.1.0.md) | Every measurement before the first release |
| [one-box.md](one-box.md) | Where a validator's CPU goes, on one machine |
| [hundred-validators.md](hundred-validators.md) | The full network on separate machines |
| [small-model.md](small-model.md) | A failing third of the full network on 12 cores, and where that model misleads |
| [full-network.md](full-network.md) | Runs among 100, beside the small model |
| [what-0.2-costs.md](what-0.2-costs.md) | What the fixes of 0.2.0 cost at the peak, and with a third failing |
| [following-among-100.md](following-among-100.md) | Following beside 0.3.0 on the full network |
| [slices-among-100.md](slices-among-100.md) | Slices beside 0.3.0 on the full network and on one box, and the runs that were lost |
| [where-the-time-goes.md](where-the-time-goes.md) | Each phase of a transfer on the full network beside its limit, and why the last machines were last |
| [before-the-cut.md](before-the-cut.md) | Each stage of a fare's wait among 100, and what each change after 0.4.0 gained |
| [speed-after-0.4.0.md](speed-after-0.4.0.md) | The changes since 0.4.0 beside that release among 100, where the time now goes, and what stands in the way |
| [power-loss.md](power-loss.md) | Certified payments after real power cuts at the peak, on the nodes and in `export-state` |
| [release-0.4.0.md](release-0.4.0.md) | The final code of 0.4.0 on the full network |
| [last-check.md](last-check.md) | The last independent check of 0.4.0, and the five runs of the black box that failed |
| [after-the-first-fixes.md](after-the-first-fixes.md) | What the fixes after 0.4.0 cost the main job |
