"""The health of a pipeline, and where its messages wait."""

from typing import Any, NamedTuple


class Quantiles(NamedTuple):
    """The median and the 99th percentile of a duration."""

    p50_seconds: float
    p99_seconds: float


class StageLatency(NamedTuple):
    """One row of `furrow pipeline top`. backlog_count includes spooled_count. An unknown value is None."""

    step_rate: float
    input_byte_rate: float
    busy_fraction: float
    queue: Quantiles | None
    handler: Quantiles | None
    commit: Quantiles | None
    backlog_count: int
    spooled_count: int
    lag_seconds: float | None


class PipelineStatus(NamedTuple):
    """cause and remedy are empty if health is "healthy". stages has the name of each stage as its key."""

    health: str
    cause: str
    remedy: str
    lag_seconds: float | None
    stages: dict[str, StageLatency]


def _decode_lag(fields: dict[str, Any]) -> float | None:
    return int(fields["lagMs"]) / 1000 if "lagMs" in fields else None


def _decode_quantiles(fields: dict[str, Any] | None) -> Quantiles | None:
    return None if fields is None else Quantiles(fields.get("p50Ms", 0) / 1000, fields.get("p99Ms", 0) / 1000)


def _decode_latency(fields: dict[str, Any]) -> StageLatency:
    return StageLatency(
        step_rate=fields.get("stepRate", 0.0),
        input_byte_rate=fields.get("inputByteRate", 0.0),
        busy_fraction=fields.get("busyFraction", 0.0),
        queue=_decode_quantiles(fields.get("queue")),
        handler=_decode_quantiles(fields.get("handler")),
        commit=_decode_quantiles(fields.get("commit")),
        backlog_count=int(fields.get("backlogCount", 0)),
        spooled_count=int(fields.get("spooledCount", 0)),
        lag_seconds=_decode_lag(fields),
    )


def decode_status(response: dict[str, Any]) -> PipelineStatus:
    """Convert the response of GetPipelineStatus."""
    health = response["health"]
    stages = {fields["stage"]: _decode_latency(fields) for fields in response.get("latencies", [])}
    cause, remedy = health.get("cause", ""), health.get("remedy", "")
    return PipelineStatus(health["state"], cause, remedy, _decode_lag(health), stages)
