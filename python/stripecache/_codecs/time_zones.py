"""Describes time zones by kind and by key or offset.

The name of a fixed offset follows its kind after a colon, where earlier releases ignore it.
"""

import datetime
import importlib.util
import pickle
from typing import Any
from zoneinfo import ZoneInfo

HAS_DATEUTIL = importlib.util.find_spec("dateutil") is not None
HAS_PYTZ = importlib.util.find_spec("pytz") is not None


def is_database_zone(zone: ZoneInfo) -> bool:
    try:
        zone.__reduce__()
    except pickle.PicklingError:  # It was read from a file, so its key means nothing.
        return False
    return zone.key != "localtime"


def describe_time_zone(zone: Any) -> list[object]:
    """Raises TypeError unless `zone` has the same rules on every machine."""
    package, class_name = type(zone).__module__.partition(".")[0], type(zone).__name__
    if isinstance(zone, ZoneInfo) and is_database_zone(zone):
        return ["zoneinfo", zone.key]
    if package == "pytz":
        return ["pytz", zone.zone] if zone.zone else ["pytz_offset", zone.utcoffset(None)]
    if package == "dateutil" and class_name in ("tzutc", "tzoffset"):
        return [f"{class_name}:{zone.tzname(None) or ''}", zone.utcoffset(None)]
    if isinstance(zone, datetime.timezone):
        offset, *name = zone.__getinitargs__()  # type: ignore[attr-defined]
        return [":".join(["offset", *name]), offset]
    raise TypeError(f"time zone {zone!r} is neither a named ZoneInfo or pytz zone nor an offset")


def parse_time_zone(kind: str, argument: Any) -> Any:
    kind, _, name = kind.partition(":")
    if kind == "pytz" and HAS_PYTZ:
        return importlib.import_module("pytz").timezone(argument)
    if kind == "pytz_offset" and HAS_PYTZ:
        return importlib.import_module("pytz").FixedOffset(int(argument.total_seconds()) // 60)
    if kind == "tzutc" and HAS_DATEUTIL:
        return importlib.import_module("dateutil.tz").UTC
    if kind == "tzoffset" and HAS_DATEUTIL:
        return importlib.import_module("dateutil.tz").tzoffset(name or None, argument)
    if isinstance(argument, str):
        return ZoneInfo(argument)
    return datetime.timezone(argument, name) if name else datetime.timezone(argument)
