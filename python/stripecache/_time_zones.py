"""Describes time zones by kind and by name or offset."""

import datetime
import importlib.util
from typing import Any
from zoneinfo import ZoneInfo

HAS_PYTZ = importlib.util.find_spec("pytz") is not None


def describe_time_zone(zone: datetime.tzinfo) -> list[object]:
    if isinstance(zone, ZoneInfo) and zone.key:
        return ["zoneinfo", zone.key]
    if name := getattr(zone, "zone", None):
        return ["pytz", name]
    if (offset := zone.utcoffset(None)) is not None:
        return ["pytz_offset" if type(zone).__module__ == "pytz" else "offset", offset]
    raise TypeError(f"time zone {zone!r} has neither a name nor a fixed offset")


def parse_time_zone(kind: str, argument: Any) -> Any:
    if kind == "pytz" and HAS_PYTZ:
        return importlib.import_module("pytz").timezone(argument)
    if kind == "pytz_offset" and HAS_PYTZ:
        return importlib.import_module("pytz").FixedOffset(int(argument.total_seconds()) // 60)
    return ZoneInfo(argument) if isinstance(argument, str) else datetime.timezone(argument)
