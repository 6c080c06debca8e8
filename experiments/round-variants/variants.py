"""variants.py BINARY CPUS DRIVER_CPUS DOCUMENTS mixed:RATE|writes SECONDS REPEATS VARIANT..."""
import os, subprocess, sys, tempfile, shutil, re
binary, cpus, driver, documents, mode, seconds, repeats, *variants = sys.argv[1:]
directory = tempfile.mkdtemp(dir=os.environ.get("VARIANT_DIRECTORY"))
path = directory + "/switches"
plan = [v for r in range(int(repeats)) for v in (variants if r % 2 == 0 else variants[::-1])]
def select(index):
    open(path + "x", "w").write(plan[min(index, len(plan) - 1)].replace(",", " ")); os.rename(path + "x", path)
select(0)
name = mode.split(":")[0]
command = ["taskset", "-c", driver, binary, "bench", "--cpus", cpus, "--documents", documents, "--samples", "2", "--duration", seconds, "--settle-timeout", "30", "--data-dir", directory + "/d"] + os.environ.get("EXTRA", "").split()
if name == "mixed":
    command += ["--phases", "load,mixed", "--rate", ",".join([mode.split(":")[1]] * len(plan))]
else:
    command += ["--phases", "load" + ",writes" * len(plan)]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "RAFTSEARCH_SWITCHES": path})
index, rows, lines = 0, [], []
for line in process.stdout:
    lines.append(line)
    if line.startswith(name):
        index += 1; select(index)
    elif line.startswith("|"):
        rows.append([c.strip() for c in line.split("|")[1:]])
shutil.rmtree(directory)
own = [r for r in rows if r[0].startswith(name)]
searches, writes = [r for r in own if r[1] == "search"], [r for r in own if r[1] == "write"]
costs = [r for r in own if r[1] not in ("search", "write")]
if len(costs) != len(plan): print("".join(lines[-15:])); sys.exit(1)
print(mode, [r[2:5] for r in rows if r[0] == "load"][-1], [l.strip() for l in lines if l.startswith("Wrong")])
for variant in variants:
    def column(table, c, digits): return " ".join(f"{float(table[i][c]):.{digits}f}" for i, v in enumerate(plan) if v == variant)
    text = f"{variant}|us {column(costs,3,0)}|w50 {column(writes,3,1)}"
    print(text + (f"|s50 {column(searches,3,1)}|s99 {column(searches,4,0)}" if searches else f"|/s {column(costs,2,0)}|c {column(costs,4,1)}"))
