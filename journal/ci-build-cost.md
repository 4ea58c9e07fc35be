# Fitting CI into two cores

## Problem

CI has 90 minutes, which is 10,800 CPU seconds on two cores. It parses the code five times (release,
two sanitizer builds, clang-tidy, arm64), and most of each parse is library headers.

## Options

CPU seconds on a busy shared machine, one run each, at about 360 translation units.

| Build | Cost | Outcome |
|---|---|---|
| GCC release, one unit per file | 1,730 (extrapolated from every tenth file) | Kept: it also proves that each file compiles alone |
| GCC release, one unit per target | 980 (measured; some units failed) | Rejected: GCC 12 reports `-Wsubobject-linkage` for coroutine frames in included files |
| Clang AddressSanitizer, one unit per target | 1,400 (measured; two targets failed) | Kept. Fuzzers share it, through edge counters, instead of a build of their own |
| clang-tidy on those units | 2,440 (measured, with the other linters) | Too slow |
| The same without ten slow checks | 1,320 (measured later, on more code) | Kept |

Precompiled headers were not tried. The guess that parsing dominates clang-tidy was wrong: one test
unit took 4 s to parse and 17 s in all, because clang-tidy 19 runs its matchers over system headers
too. `performance-unnecessary-value-param` alone took 19 of the coordinator's 52 s.

## Failures

- mold 1.10.1 produced a program that did not load, when `.text` ended near a page boundary. gold
  replaced it, and lld in sanitizer builds, where gold warns about hundreds of symbols.
- The first fuzzer found within a second that fmt 9.1 aborts when it escapes invalid UTF-8.
  `scripts/lint` now rejects that format specifier.

# Parallel stages on 32 cores

A full run took 32 to 38 minutes, with its stages in sequence. Each left most cores idle in its tail, and the process tests ran one at a time.

| Change | Effect |
|---|---|
| Builds, linters and simulated tests run in parallel lanes, with half of the jobs each | The lanes fill each other's tails. Builds are niced, so that tests with real threads keep their cores |
| Each process suite gets a network namespace and 8 cores | That stage takes 256 s (measured once) |
| ccache hashes paths relative to the checkout | A fresh clone reuses another's objects. It does not help a first run |

The first run with all three took 1,608 s with the new regression suite, while other builds kept the load average near 100 (measured once).
clang-tidy got a build directory of its own, because sharing that of the sanitizer build would have made it wait for that build.
