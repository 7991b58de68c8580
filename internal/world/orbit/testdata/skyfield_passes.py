"""Skyfield's answers to the questions that oracle_test.go sends as JSON."""
import json
import sys
from datetime import datetime, timezone

from skyfield.api import EarthSatellite, load, wgs84

scale = load.timescale(builtin=True)


def moment(unix):
    return scale.from_datetime(datetime.fromtimestamp(unix, timezone.utc))


def crossing(sight, mask, guess):
    """When Skyfield's own elevation meets the mask, by Newton's method.

    Version 1.45's find_events stops narrowing all its events once the first is
    narrow enough, which leaves others up to ten seconds late.
    """
    for _ in range(3):
        now, later = (sight.at(moment(guess + s)).altaz()[0].degrees for s in (0, 0.1))
        guess += 0.1 * (mask - now) / (later - now)
    return guess


def answer(question):
    satellite = EarthSatellite(question["First"], question["Second"], ts=scale)
    start, end = moment(question["From"]), moment(question["To"])
    passes = []
    for number, site in enumerate(question["Sites"]):
        place = wgs84.latlon(site["LatDeg"], site["LonDeg"])
        rise = None
        for time, event in zip(*satellite.find_events(place, start, end, site["MaskDeg"])):
            if event == 1:  # the highest point
                continue
            unix = crossing(satellite - place, site["MaskDeg"], time.utc_datetime().timestamp())
            if event == 0:
                rise = unix
            elif rise:
                passes.append({"Site": number, "Start": rise, "End": unix})
    below = wgs84.geographic_position_of(satellite.at(end))
    point = {"LonDeg": below.longitude.degrees, "LatDeg": below.latitude.degrees, "AltitudeKm": below.elevation.km}
    return {"Passes": passes, "Last": point}


json.dump([answer(question) for question in json.load(sys.stdin)], sys.stdout)
