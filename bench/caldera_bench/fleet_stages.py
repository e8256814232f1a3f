"""The durations of the stages of requests in a whole cluster, from its metrics."""

import math
import re
import ssl
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

from .load import Figures

SCRAPE_TIMEOUT_SECONDS = 120
SLOWEST_NODE_COUNT = 3
SAMPLE_PATTERN = re.compile(r"^caldera_(\w+(?:_bucket|_total))\{(.*)\} (\S+)$", re.MULTILINE)
LABEL_PATTERN = re.compile(r'(\w+)="([^"]*)"')

Histogram = Counter[float]  # Cumulative counts, by the upper bound in seconds.


def scrape_metrics(directory: Path, api_url: str) -> Counter[tuple[str, str]]:
    """Returns the counters and buckets, by their name and the text of their labels."""
    token = (directory / "credentials/read-only.token").read_text().strip()
    context = ssl.create_default_context(cafile=directory / "credentials/authority.crt")
    request = urllib.request.Request(f"{api_url}/v1/metrics",
                                     headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=SCRAPE_TIMEOUT_SECONDS, context=context) as reply:
        samples = SAMPLE_PATTERN.findall(reply.read().decode())
    return Counter({(name, labels): round(float(value)) for name, labels, value in samples})


def calculate_quantile_ms(histogram: Histogram, fraction: float) -> float:
    """Interpolates within a bucket. The result for the unbounded one is its lower bound."""
    rank = fraction * histogram[math.inf]
    lower_bound, lower_count = 0.0, 0
    for bound, count in sorted(histogram.items()):
        if count >= rank and bound < math.inf:
            share = (rank - lower_count) / (count - lower_count)
            return 1000 * (lower_bound + share * (bound - lower_bound))
        if bound < math.inf:
            lower_bound, lower_count = bound, count
    return 1000 * lower_bound


def summarize_stage(histograms: dict[str, Histogram], seconds: float) -> Figures:
    total: Histogram = sum(histograms.values(), Counter())
    p99_by_node = {node: calculate_quantile_ms(histogram, 0.99)
                   for node, histogram in histograms.items()}
    slowest_nodes = sorted(p99_by_node, key=p99_by_node.__getitem__)[-SLOWEST_NODE_COUNT:]
    return {"per_second": total[math.inf] / seconds,
            "p50_ms": calculate_quantile_ms(total, 0.5),
            "p99_ms": calculate_quantile_ms(total, 0.99),
            "slowest_p99_ms": {node: p99_by_node[node] for node in slowest_nodes}}


def measure_stages(directory: Path, api_url: str, seconds: float) -> Figures:
    """Compares two scrapes that start `seconds` apart. Omits the nodes that either one lacks."""
    start_time = time.monotonic()
    first = scrape_metrics(directory, api_url)
    time.sleep(max(start_time + seconds - time.monotonic(), 0))
    seconds = time.monotonic() - start_time
    scraped_nodes = {dict(LABEL_PATTERN.findall(labels)).get("node") for _, labels in first}
    histograms: dict[str, dict[str, Histogram]] = defaultdict(lambda: defaultdict(Counter))
    rates: dict[str, float] = defaultdict(float)
    for (name, text), count in (scrape_metrics(directory, api_url) - first).items():
        labels = dict(LABEL_PATTERN.findall(text))
        if "role" not in labels or labels["node"] not in scraped_nodes:
            continue
        if "le" in labels:
            stage = f"{labels['role']}.{labels.get('stage') or labels['operation']}"
            histograms[stage][labels["node"]][float(labels["le"])] = count
        else:
            rates[f"{labels['role']}.{name.removesuffix('_total')}"] += count / seconds
    return {**{stage: summarize_stage(histograms[stage], seconds) for stage in sorted(histograms)},
            "per_second": dict(sorted(rates.items()))}
