# The duration of CI

`.ci/run` took 46 and 53 minutes on 32 cores; their times by stage were not kept. The goal is 20 minutes
with warm caches and 30 without. Each figure below is one run, most of them on a loaded machine.

## Compilation

Precompiled headers and one compiled copy of fmt reduce a release build from about 100 CPU-minutes to 59.
The two were not measured apart. A second checkout builds in 19 s, with 760 of 761 objects from ccache.

| Attempt | Result |
|---|---|
| Precompile only third-party headers | Four samples fell from 8.0, 12.3, 15.5 and 17.2 s to 5.6, 6.7, 11.8 and 16.9 s. The project's headers still took 3 s of each, so the most common ones are precompiled too. |
| CMake's options with ccache's `base_dir` | Every user of a precompiled header missed in a second checkout. ccache 4.7 does not rewrite the path after `-Xclang -include`. |
| Omit `-include` | Hits, but wrong ones: after an edit of a precompiled header that the source does not include, ccache returned the old object. |
| `-include` with a relative path | Chosen. It hits across checkouts, and the same edit causes a miss. |

spdlog needed no change, because only `base/log.cc` includes it.

## clang-tidy

Version 19 runs its matchers over the system headers: `gateway.cc` takes 35 s, or 32 s with a precompiled
header, and no check has more than 11% of that. Version 22 takes 10 s, and 89 CPU-minutes for all 744 sources.
It has every check that was enabled, and 19 more. Five of those are disabled, because they report
deliberate code such as the fixed seeds of tests.

`scripts/run-clang-tidy` caches each pass under a hash of all inputs. This replaces the limit under which a
small machine checked only the sources that changed last. It omits the precompiled headers, which had
hidden two missing includes.

## Clusters

On a tmpfs, the longest capacity test takes 100 s instead of 23 minutes, and 640 tests take 7,900 s in sum.
Twelve workers peaked at 22 GiB of files and 10 GiB of processes, hence the budget of 3 GiB for each.
Twelve workers with xdist's blocks took 788 s, and 16 with the longest tests first took 596 s, each with
one timeout of 300 s. More workers would add load without ending the run sooner, because it is bound by CPU.

The new order started several tests of one stored state at once, and their fixed addresses collided.

## Stages

The stages run concurrently. In this run, ccache had the release build and most of the ASan build. The TSan
and fuzzer builds, release 0.3.0 and clang-tidy were cold. Five stages had failures.

| Stage | Ended after | Steps |
|---|---|---|
| Shared build | 15 s | |
| `quickstart` | 14 s | |
| `integration` | 596 s | |
| `release` | 602 s | 67 CPU-minutes |
| `lint` | 820 s | 89 CPU-minutes |
| `upgrade` | 871 s | Build 573 s, clusters 298 s |
| `tsan` | 950 s | Build 181 s, unit tests 56 s, clusters 78 s |
| `asan` | 1,201 s | Clusters 106 s, single unit test processes of over 300 s |
| `fuzz` | 1,217 s | Build 95 s |
| Total | 1,232 s | |

The sanitizer builds waited 573 s for the build of the earlier release, which a warm run omits.
