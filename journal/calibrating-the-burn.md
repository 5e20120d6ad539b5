# Calibrating the burn on a busy machine

**The problem.** `init` turns microseconds into rounds once, and genesis keeps the number. A mean
taken while other programs run would count their time too, and give a lighter burn than was asked
for, which would flatter every benchmark.

**The choice.** Time 1,000 samples of 50,000 rounds (about 0.13 ms each, so most run without being
put aside) and take the one at the tenth percentile. Calibrate before making keys, which takes every
core. No other estimator was tried.

**Measured** on a shared 32-core machine with compilers running: three calibrations for 25 µs gave
9,283, 9,606 and 9,937 rounds. Timing the first two again gave a median of 25.0 µs for both, with
single samples up to 210 µs. So the machine's own speed moved by 7% between runs, which no estimator
removes. To compare two runs, or to make one network on many machines, pass `--burn-rounds`.

In the same setting, `init` with 12 million accounts and 100 validators took 7.8 s.
