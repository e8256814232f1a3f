"""Evaluates the histograms of the stages in docs/monitoring.md."""

import re
from collections import defaultdict
from collections.abc import Mapping

FIRST_BUCKET_MS = 0.064
BUCKET_PATTERN = re.compile(r"(\w+)\.stage_(\w+)_bucket_(\d+)")

BucketCounts = dict[int, int]  # By index, without the empty buckets.


def get_bucket_bound_ms(index: int) -> float:
    return FIRST_BUCKET_MS * 2.0 ** index


def extract_stages(counters: Mapping[str, int]) -> dict[str, BucketCounts]:
    """Returns the histograms among `counters`, by "ROLE.STAGE"."""
    stages: defaultdict[str, BucketCounts] = defaultdict(dict)
    for name, count in sorted(counters.items()):
        if count > 0 and (match := BUCKET_PATTERN.fullmatch(name)):
            stages[f"{match[1]}.{match[2]}"][int(match[3])] = count
    return stages


def estimate_quantile_ms(buckets: BucketCounts, fraction: float) -> float:
    """Interpolates geometrically within a bucket, whose bounds differ by a factor of 2."""
    rank = fraction * sum(buckets.values())
    for index, count in sorted(buckets.items()):
        if rank <= count:
            return float(get_bucket_bound_ms(index) * 2 ** (rank / count - 1))
        rank -= count
    raise ValueError(f"fraction={fraction} exceeds 1, or buckets is empty")


def summarize_stages(counters: Mapping[str, int], seconds: float) -> dict[str, dict[str, float]]:
    summaries = {}
    for stage, buckets in extract_stages(counters).items():
        count = sum(buckets.values())
        role, _, name = stage.partition(".")
        summaries[stage] = {
            "per_second": count / seconds,
            "mean_ms": counters.get(f"{role}.stage_{name}_nanoseconds", 0) / count / 1e6,
            **{f"p{percent}_ms": estimate_quantile_ms(buckets, percent / 100)
               for percent in (50, 90, 99)},
        }
    return summaries
