# The cost of version 5's fixes

`a6cce6b9` (before the fixes) and `6946da4f` (with them) alternated three times, `a6cce6b9` first, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Each used its own driver, whose source is the same in both. Three nodes shared 8 cores:

```sh
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked
taskset -c 8-11 target/release/raftsearch bench --cpus 0-7 --documents 1000000 --warmup 2 --samples 32 --settle-timeout 20 \
  --phases load,mixed,writes --rate 8000 --duration 10
```

The release profile has one codegen unit, not 16, so these figures are not comparable with those of release builds.
No run had a failed request, an election or a wrong answer. The virtual CPUs waited at most 0.08 s per run for the host's.

Each commit has its runs in order, then their median and range. The last column compares the medians, and says whether the new one is outside the range of `a6cce6b9`.

| Measure | `a6cce6b9` | Median (range) | `6946da4f` | Median (range) | Change |
|---|---|---|---|---|---|
| Loaded documents/s | 69,105; 131,115; 118,025 | 118,025 (69,105–131,115) | 121,394; 116,406; 122,979 | 121,394 (116,406–122,979) | +3%, inside |
| CPU µs per loaded document | 111.2; 59.7; 66.4 | 66.4 (59.7–111.2) | 64.5; 67.2; 63.6 | 64.5 (63.6–67.2) | −3%, inside |
| 8,000 searches/s: CPU µs per search, with its writes | 425; 418; 430 | 425 (418–430) | 428; 462; 446 | 446 (428–462) | **+5%, outside** |
| Search p50, ms | 1.63; 1.58; 1.89 | 1.63 (1.58–1.89) | 1.80; 2.53; 2.22 | 2.22 (1.80–2.53) | **+36%, outside** |
| Search p99, ms | 5.44; 5.57; 6.21 | 5.57 (5.44–6.21) | 6.43; 7.49; 6.66 | 6.66 (6.43–7.49) | **+20%, outside** |
| Write p50, ms | 3.20; 3.10; 3.52 | 3.20 (3.10–3.52) | 3.38; 4.22; 3.81 | 3.81 (3.38–4.22) | **+19%, outside** |
| Write p99, ms | 7.97; 8.03; 8.77 | 8.03 (7.97–8.77) | 9.34; 10.62; 9.79 | 9.79 (9.34–10.62) | **+22%, outside** |
| Search p99 in the 2 s warm-up, ms | 132; 193; 137 | 137 (132–193) | 207; 182; 178 | 182 (178–207) | +33%, inside |
| Single writes/s | 38,723; 37,721; 37,434 | 37,721 (37,434–38,723) | 38,113; 37,858; 37,629 | 37,858 (37,629–38,113) | +0.4%, inside |
| CPU µs per single write | 142.7; 150.9; 153.0 | 150.9 (142.7–153.0) | 145.9; 149.4; 152.5 | 149.4 (145.9–152.5) | −1%, inside |
| Single write p99, ms | 32.6; 30.2; 31.2 | 31.2 (30.2–32.6) | 31.7; 31.2; 30.6 | 31.2 (30.6–31.7) | 0%, inside |

- **Searches with writes were slower with the fixes**, in each of the three pairs of runs. The ranges of the two p99 latencies do not overlap; those of the p50 latencies and of CPU time do.
  The evidence is three phases of 10 s per commit. The cause was not traced, and the highest sustained rate was not measured.
- Bulk loads and single writes show no difference beyond the spread. The first load of `a6cce6b9`, which was the machine's first run, was slow for an unknown reason and widens that range.
  The new median is also between its other two loads.

## After the fixes of splits, elections and disk space

`a6cce6b9` and `e3a5072d` (with these fixes) alternated three times after one warm-up run each, with the same build, command and kind of machine; no run had a failed request, an election or a wrong answer.

| Measure | `a6cce6b9` | Median (range) | `e3a5072d` | Median (range) | Change |
|---|---|---|---|---|---|
| Loaded documents/s | 116,299; 113,140; 127,950 | 116,299 (113,140–127,950) | 115,602; 129,575; 124,638 | 124,638 (115,602–129,575) | +7%, inside |
| CPU µs per loaded document | 67.2; 68.9; 61.1 | 67.2 (61.1–68.9) | 67.3; 60.1; 63.1 | 63.1 (60.1–67.3) | −6%, inside |
| 8,000 searches/s: CPU µs per search, with its writes | 421.3; 412.6; 434.5 | 421.3 (412.6–434.5) | 460.7; 429.8; 419.1 | 429.8 (419.1–460.7) | +2%, inside |
| Search p50, ms | 1.62; 1.46; 1.93 | 1.62 (1.46–1.93) | 2.56; 1.87; 1.69 | 1.87 (1.69–2.56) | +15%, inside |
| Search p99, ms | 5.76; 4.89; 6.21 | 5.76 (4.89–6.21) | 7.58; 6.08; 5.38 | 6.08 (5.38–7.58) | +6%, inside |
| Write p50, ms | 3.15; 2.98; 3.55 | 3.15 (2.98–3.55) | 4.22; 3.52; 3.20 | 3.52 (3.20–4.22) | +12%, inside |
| Write p99, ms | 8.32; 6.91; 9.34 | 8.32 (6.91–9.34) | 10.62; 8.89; 7.71 | 8.89 (7.71–10.62) | +7%, inside |
| Search p99 in the 2 s warm-up, ms | 102.9; 167.9; 153.6 | 153.6 (102.9–167.9) | 217.1; 167.9; 158.7 | 167.9 (158.7–217.1) | +9%, inside |
| Single writes/s | 38,029; 38,841; 38,001 | 38,029 (38,001–38,841) | 36,299; 37,677; 38,568 | 37,677 (36,299–38,568) | **−1%, outside** |
| CPU µs per single write | 147.6; 139.1; 149.8 | 147.6 (139.1–149.8) | 164.5; 153.1; 147.3 | 153.1 (147.3–164.5) | **+4%, outside** |
| Single write p99, ms | 33.5; 31.6; 29.9 | 31.6 (29.9–33.5) | 33.0; 33.0; 31.7 | 33.0 (31.7–33.0) | +4%, inside |

Only the medians of single writes are outside the range of `a6cce6b9`, with 1% fewer writes per second and 4% more CPU time per write; the two commits' ranges overlap in every row.
At 8,000 searches/s, the medians of the four latencies are 6% to 15% higher but inside that range: `e3a5072d` was slower in the first two pairs of runs and faster in the third.

## After the fixes of memory, placement and long operations

`a6cce6b9` and `95c1c372` alternated in the same way. No run had a failed request, an election or a wrong answer.

| Measure | `a6cce6b9` | `95c1c372` | Change of the median |
|---|---|---|---|
| Loaded documents/s | 127,609; 141,968; 126,941 | 123,048; 123,002; 124,301 | −4% |
| 8,000 searches/s: CPU µs per search, with its writes | 421.4; 413.3; 417.7 | 432.7; 434.9; 438.2 | +4% |
| Search p50, ms | 1.76; 1.58; 1.68 | 1.88; 2.21; 2.06 | +23% |
| Search p99, ms | 5.89; 5.05; 5.76 | 6.43; 6.69; 6.21 | +12% |
| Write p50, ms | 3.26; 3.07; 3.21 | 3.46; 3.84; 3.6 | +12% |
| Write p99, ms | 8.77; 7.55; 8.32 | 8.96; 9.47; 9.21 | +11% |
| Single writes/s | 38,068; 38,612; 38,870 | 37,325; 37,477; 36,387 | −3% |
| CPU µs per single write | 147.6; 142.8; 140.3 | 152.6; 154.1; 160.8 | +8% |

In every row, all three new runs are worse than all three old ones. The cause was not traced. In the untimed warm-up pair, the new build was the faster one.

## After the last fixes

`a6cce6b9` and `e60a40ca` alternated in the same way. No run had a failed request, an election or a wrong answer.

| Measure | `a6cce6b9` | `e60a40ca` | Change of the median |
|---|---|---|---|
| Loaded documents/s | 127,338; 133,696; 130,828 | 119,265; 127,108; 125,082 | −4% |
| 8,000 searches/s: CPU µs per search, with its writes | 436.9; 419.5; 423.9 | 421.3; 430.8; 420.2 | −1% |
| Search p50, ms | 2.01; 1.64; 1.75 | 1.70; 1.84; 1.64 | −3% |
| Search p99, ms | 6.43; 5.47; 5.95 | 5.60; 5.95; 5.31 | −6% |
| Write p50, ms | 3.60; 3.13; 3.29 | 3.21; 3.42; 3.18 | −2% |
| Write p99, ms | 9.34; 8.00; 8.64 | 7.93; 8.57; 8.00 | −7% |
| Single writes/s | 38,122; 38,699; 38,905 | 37,717; 38,130; 38,130 | −1% |
| CPU µs per single write | 145.9; 143.5; 143.1 | 149.6; 144.1; 151.0 | +4% |

Only the ranges of the loads do not overlap. No change since the previous comparison aimed at speed, so its slower searches may have been noise. Over the last two comparisons, loads are 4% slower, and single writes take 4% to 8% more CPU time.
