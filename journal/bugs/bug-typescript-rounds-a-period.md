# TypeScript rounded a mandate's period

**Found by.** The independent test of money.

**How it showed.** The feed gave a period of 2⁶⁴ - 1 ms as 2⁶⁴. That entry was then not the signed transfer, and `receipts` failed for its whole page.

**Cause.** `period_ms` and `resets_at` are the only numbers in a transfer that no rule bounds, and `JSON.parse` rounds them.

**Fix.** `json.ts` reads and writes them as a `bigint` if a `number` would round them. Node 20 shows a reviver no source text, so they are quoted before the parse.

**Cost.** Their type is `number | bigint`, so a program that does arithmetic on them needs `Number(…)` to compile. Each message is scanned once more.

**Test.** "a mandate's times that no number holds are signed, read and proved exactly".
