"""The table and the plot of the results of `compare.py`."""

from collections.abc import Sequence
from pathlib import Path

from load_driver import Point
from plot import plot_curves
from workload import OPTION_KINDS, Json

P99_LIMIT_MS = 25
CURVE_HEADER = [f"At p99 ≤ {P99_LIMIT_MS} ms", "Highest", "CPU µs"]


def is_sustained(point: Point) -> bool:
    return point.offered_rate is not None and point.search_p99_ms <= P99_LIMIT_MS and point.error_count == 0


def list_points(result: Json, mix: str) -> list[Point]:
    return [Point(**point) for point in result["curves"].get(mix, [])]


def format_curve(points: list[Point]) -> list[str]:
    """Returns the highest sustained rate, the highest throughput, and the CPU time per search at that throughput."""
    if not points:
        return [""] * len(CURVE_HEADER)
    fastest = max(points, key=lambda point: point.searches_per_second)
    sustained = max((point.searches_per_second for point in points if is_sustained(point)), default=None)
    values = (sustained, fastest.searches_per_second, fastest.cpu_us_per_search)
    return ["none" if value is None else f"{value:,.0f}" for value in values]


def format_utilization(points: list[Point]) -> str:
    return f"{max(point.driver_utilization for point in points):.0%}"


def format_row(row: Sequence[str]) -> str:
    return f"| {' | '.join(row)} |\n"


def format_table(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    return "".join(map(format_row, [header, ["---"] + ["---:"] * (len(header) - 1), *rows]))


def format_hybrid_table(results: dict[str, Json]) -> str:
    rows = []
    for name, result in results.items():
        read_only, mixed = list_points(result, "read_only"), list_points(result, "mixed")
        recall = "keyword only" if result["recall"] is None else f"{result['recall']:.3f}"
        load = f"{result['documents_per_second']:,.0f}"
        utilization = format_utilization(read_only + mixed)
        rows.append([name, load, recall, *format_curve(read_only), *format_curve(mixed), utilization])
    mixed_header = [f"With writes: {name[0].lower()}{name[1:]}" for name in CURVE_HEADER[:2]] + CURVE_HEADER[2:]
    return format_table(["System", "Load, documents/s", "Recall@10", *CURVE_HEADER, *mixed_header, "Driver busy"], rows)


def format_options_table(results: dict[str, Json]) -> str:
    rows = []
    for kind in OPTION_KINDS:
        for name, result in results.items():
            points, hit_count = list_points(result, kind), f"{result['hit_counts'][kind]:.1f}"
            rows.append([f"{kind}: {name}", *format_curve(points), hit_count, format_utilization(points)])
    return format_table(["Search", *CURVE_HEADER, "Mean hits", "Driver busy"], rows)


def list_curve(points: list[Point]) -> list[tuple[float, float]]:
    """Returns the throughput and the p99 of each open-loop rate, from the better trial if it had two."""
    ordered = sorted((point for point in points if point.offered_rate), key=lambda point: -point.search_p99_ms)
    best_points = {point.offered_rate: point for point in ordered}.values()
    return sorted((point.searches_per_second, point.search_p99_ms) for point in best_points)


def write_report(results: dict[str, Json], has_options: bool, output_directory: Path) -> None:
    """Prints the table, and writes it to `table.md` and the curves to `throughput.png`."""
    if not results:
        return
    table = format_options_table(results) if has_options else format_hybrid_table(results)
    (output_directory / "table.md").write_text(table)
    labels = {"read_only": "", "mixed": ", with writes"}
    curves = {
        name + labels.get(mix, f", {mix}"): list_curve(list_points(result, mix))
        for name, result in results.items()
        for mix in result["curves"]
    }
    plot_curves(curves, "", output_directory / "throughput.png")
    print(f"{table}\nThe table and the plot are in {output_directory}")
