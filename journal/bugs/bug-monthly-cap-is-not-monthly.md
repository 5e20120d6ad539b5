# A monthly cap was drawn twice in a month

**Found by** the independent test of caps, on 0.4.0.

**How it showed.** `--per 1m` was one minute, so the payee drew two caps in about a minute. `--per 1month` from 1 January was 30.44 days, and gave a second cap on the 31st. `31d` was shown as "1month 13h 26m 24s".

**Cause.** The option went straight to `humantime`. The setting `retention` already refused a bare `m`, in code of its own.

**Fix.** `daemon/src/durations.rs` reads both. A period refuses a bare `m`, months and years, and is shown in days and less.
Timeouts, holds and taps still take `1m` for a minute: none can last months, and the shorter reading takes no money.

**Cost.** A script with `--per 5m` must write `5min`. Mandates that were given before keep their periods.

**Tests.** `a_period_that_could_be_misread_is_refused_with_the_cause` and `a_period_is_shown_in_days_and_less_and_reads_back`.
