# The cost of version 4's fixes

`2929111` and `6fc98700` took turns on an idle 32-core machine, three times each. The latter has every rule but TERMS, and the budgets against congestion.
Three nodes shared 8 cores:

```sh
taskset -c 8-11 raftsearch bench --cpus 0-7 --documents 1000000 --warmup 2 --samples 32 --phases load,mixed,writes --rate 8000 --duration 10
```

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| Loaded documents/s | 132,787 (70,349–138,184) | 128,192 (123,378–135,373) |
| CPU µs per search at 8,000/s, with its writes | 384 (367–414) | 390 (383–395) |
| Search p99, ms | 9.3 (6.8–11.2) | 9.3 (8.1–9.3) |
| Single writes/s | 32,262 (32,258–33,197) | 32,266 (31,740–33,120) |

Every median is within the release's range. On the shared machine, three runs had shown 14 to 23% fewer writes, which was its noise.
A deletion by text is the one known slowdown: it [scans the tenant](../bugs/rule-text.md).

## Through the rolling upgrade

Release 0.3.0 loaded 1M documents, and `d94f1abb` replaced its nodes one at a time under load, on the same kind of machine:

```sh
taskset -c 8-11 raftsearch bench --cpus 0-7 --documents 1000000 --samples 100 --rate 4000 --duration 45 --node-binary RELEASE \
  --events 2:upgrade:1,2:wait,9:upgrade:2,9:wait,16:upgrade:3,16:wait
```

| Run | Failed requests | Wrong answers | Search p99, ms | Worst second's p99 | Write p99 | Server cores |
|---|---|---|---|---|---|---|
| 1 | 0 | 0 | 3.5 | 43.0 | 6.7 | 3.3 |
| 2 | 0 | 0 | 3.9 | 7.2 | 7.1 | 3.4 |
| 3 | 0 | 0 | 3.1 | 6.5 | 6.2 | 3.2 |

The warm-up took 2.5 cores. The rise to version 4 rewrites every segment, which I did not time by itself.
