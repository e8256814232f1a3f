"""Figures whose SVG files depend only on their data."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .cluster import install_packages


@contextlib.contextmanager
def draw_figure(image: Path, **subplot_options: Any) -> Iterator[tuple[Any, Any]]:
    """Yields the result of pyplot.subplots(), and then saves the figure as `image`."""
    install_packages("python3-matplotlib")
    from matplotlib import pyplot

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "caldera", "axes.grid": True,
                            "grid.color": "#ddd"})
    figure, panels = pyplot.subplots(layout="constrained", **subplot_options)
    yield figure, panels
    figure.savefig(image, metadata={"Date": None})
