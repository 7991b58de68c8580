"""Prints PyEphem's elevation of the sun, without refraction, at so many random times and places.

    python3 pyephem_sun.py 40 > sun.txt
"""
import math
import random
import sys
from datetime import datetime, timezone

import ephem

random.seed(1)
for _ in range(int(sys.argv[1])):
    unix = random.randrange(31_536_000, 4_102_444_800)  # 1971 to 2100
    lon, lat = round(random.uniform(-180, 180), 2), round(random.uniform(-90, 90), 2)
    observer = ephem.Observer()
    observer.lon, observer.lat, observer.pressure = math.radians(lon), math.radians(lat), 0
    observer.date = datetime.fromtimestamp(unix, timezone.utc).replace(tzinfo=None)
    print(unix, lon, lat, round(math.degrees(ephem.Sun(observer).alt), 4))
