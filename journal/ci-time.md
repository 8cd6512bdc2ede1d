# The time of CI

## Problem

On 32 cores, `.ci/run` took 21 minutes at `cf310a87` and 40 at `d4483e64`. A failure in one module also skipped the modules that depend on it, and its name was far from the end of the output.

## Where the time went

One run of `d4483e64` took 22.5 minutes, beside other builds on the same machine. A sampler read the CPU time of each of its processes every 1.5 s, from the third minute on.

| Step | Started at | Ended at | CPU-seconds |
| --- | --- | --- | --- |
| Cases, 5 at a time | 2 min | 22.5 min | 7,000 |
| Java unit tests and lint | 0 | 11 min | 2,200 |
| Java tests on real processes | 11 min | 18 min | 2,300 |
| TypeScript | 2 min | 10 min | 1,300 |
| Android | 2 min | 8.5 min | 600 |

That is 10 of 32 cores on average, so the run mostly waited. The cases last 5,100 s in sum. The tests on real processes waited for every other module, and then 270 s for `BenchCommandTest`.

The wrong guess was that a new test or the JIT warm-up had doubled the time. In the run of 40 minutes, the module `cluster` took 398 s, and in this one 77 s. That suggests a slower machine, which was not measured.

## Options

| Option | Result |
| --- | --- |
| A second Maven for the tests on real processes, in its own copy | Chosen. They start in the second minute. It costs one build without lint. |
| 8 cases at a time, and their archive built while `npm ci` compiles SQLite | Chosen. |
| `--fail-at-end` alone | It still skips the dependents of a failed module. Maven therefore ignores failed tests, and the script fails on its `[ERROR]` lines. |
| A Maven extension that starts a module before its dependencies' tests end | Rejected: another dependency of every build, whose manual excludes test jars. |
| Test nodes with C1 only | A node of a short test took 6.6 instead of 11.3 CPU-seconds. Rejected: fault and memory tests would no longer run the production compiler. |
| An AOT cache for test nodes | 7.3 CPU-seconds, or 8.4 with class-data sharing. Not adopted while the run waits: it needs a training run for each build. It is the next step if CPU becomes the limit. |

The figures of a node are from one run each, on a loaded machine.
