"""Prints random views by Skyfield, for sun_test.go: skyfield_views.py de421.bsp COUNT SEED

views.txt is 200 of them, from seed 1. JPL's de421.bsp comes with the package skyfield-data.
"""
import math
import random
import sys
from datetime import datetime, timezone

from sgp4.api import WGS72, Satrec
from skyfield.api import EarthSatellite, load, load_file, wgs84

scale, planets = load.timescale(builtin=True), load_file(sys.argv[1])
random.seed(int(sys.argv[3]))


def draw(low, high):
    return round(random.uniform(low, high), 3)


for _ in range(int(sys.argv[2])):
    epoch = random.randrange(946_684_800, 2_208_988_800)  # 2000 to 2040
    inclination, node, anomaly, motion = draw(40, 100), draw(0, 360), draw(0, 360), draw(14, 15.2)
    model = Satrec()
    model.sgp4init(WGS72, "i", 1, epoch / 86400 + 7306, 0, 0, 0, 0.001, math.pi / 2,
                   math.radians(inclination), math.radians(anomaly), motion * math.tau / 1440, math.radians(node))
    satellite, unix = EarthSatellite.from_satrec(model, scale), epoch + random.randrange(3 * 86400)
    time = scale.from_datetime(datetime.fromtimestamp(unix, timezone.utc))
    below = wgs84.geographic_position_of(satellite.at(time))
    lon, lat = below.longitude.degrees, below.latitude.degrees
    lon, lat = draw(lon - 5, lon + 5), draw(max(lat - 5, -90), min(lat + 5, 90))
    place = wgs84.latlon(lat, lon)
    sun = (planets["earth"] + place).at(time).observe(planets["sun"]).apparent().altaz()[0].degrees
    angle = (satellite - place).at(time).separation_from(satellite.at(time)).degrees
    print(epoch, inclination, node, anomaly, motion, unix, lon, lat, f"{sun:.4f} {angle:.4f}")
