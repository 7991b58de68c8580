// Places and shapes on the globe. A point is [longitude, latitude], in degrees.

import { getDistance, offset } from '../generated/ol.js';

export const radians = Math.PI / 180;
export const earthRadiusM = 6371000;

export const range = (from, to, step) => Array.from({ length: Math.floor((to - from) / step) + 1 }, (_, i) => from + i * step);

// near gives a point the longitude, of all that mean the same, that is nearest to another's.
export const near = ([lon, lat], [otherLon]) => [lon - 360 * Math.round((lon - otherLon) / 360), lat];
export const tidy = point => near(point, [0]).map(degrees => +degrees.toFixed(3));

const vector = ([lon, lat]) => [Math.cos(lat * radians) * Math.cos(lon * radians), Math.cos(lat * radians) * Math.sin(lon * radians), Math.sin(lat * radians)];
const pointOf = ([x, y, z]) => [Math.atan2(y, x) / radians, Math.atan2(z, Math.hypot(x, y)) / radians];

// between follows the great circle, which matters near the poles.
export function between(a, b, part) {
  const to = vector(b);
  return pointOf(vector(a).map((from, i) => from + (to[i] - from) * part));
}

export const middle = points => pointOf(points.map(vector).reduce((sum, next) => sum.map((value, i) => value + next[i])));

// path joins corners by great circles, in straight steps of at most stepDeg. It
// never jumps at the antimeridian, so its longitudes may pass 180.
export function path(corners, stepDeg) {
  const points = [corners[0]];
  corners.slice(1).forEach((corner, i) => {
    const turnDeg = Math.abs(near(corner, corners[i])[0] - corners[i][0]);
    const steps = Math.ceil(Math.max(getDistance(corners[i], corner) / earthRadiusM / radians, turnDeg) / stepDeg);
    for (let step = 1; step <= steps; step++) points.push(near(between(corners[i], corner, step / steps), points.at(-1)));
  });
  return points;
}

// flatPath joins corners by lines that are straight in longitude and latitude, in steps of a degree at most.
export const flatPath = corners => [corners[0], ...corners.slice(1).flatMap((to, i) => {
  const from = corners[i], steps = Math.ceil(Math.hypot(to[0] - from[0], to[1] - from[1]));
  return range(1, steps, 1).map(step => [0, 1].map(axis => from[axis] + (to[axis] - from[axis]) * step / steps));
})];

// ringThrough makes a GeoJSON ring whose edges go the short way. One that goes round a pole is closed through it.
export function ringThrough(corners) {
  const ring = [corners[0]];
  for (const corner of [...corners.slice(1), corners[0]]) ring.push(near(corner, ring.at(-1)));
  const [[firstLon, lat], [lastLon]] = [ring[0], ring.at(-1)], pole = 90 * Math.sign(lat);
  return firstLon === lastLon ? ring : [...ring, [lastLon, pole], [firstLon, pole], ring[0]];
}

export const circle = (centre, radiusM) => range(0, 360, 10).map(bearing => offset(centre, radiusM, bearing * radians));
export const square = (centre, sideM) => range(45, 405, 90).map(bearing => offset(centre, sideM / Math.SQRT2, bearing * radians));

// reachM is how far from the point beneath it a satellite sees, at an angle off nadir.
export function reachM(altitudeM, offNadirDeg) {
  const angle = offNadirDeg * radians;
  return earthRadiusM * (Math.asin(Math.min(1, (1 + altitudeM / earthRadiusM) * Math.sin(angle))) - angle);
}

// night outlines the dark side, by the almanac's short formula for the sun.
export function night(atS) {
  const days = atS / 86400 - 10957.5; // since the noon that began the year 2000
  const anomaly = (357.53 + 0.9856003 * days) * radians;
  const ecliptic = (280.46 + 0.9856474 * days + 1.915 * Math.sin(anomaly)) * radians, tilt = 23.44 * radians;
  const declination = Math.asin(Math.sin(tilt) * Math.sin(ecliptic));
  const noonLon = Math.atan2(Math.cos(tilt) * Math.sin(ecliptic), Math.cos(ecliptic)) / radians - (280.46 + 360.98564737 * days);
  const lons = range(-180, 180, 2);
  const dusk = lons.map(lon => [lon, Math.atan(-Math.cos((lon - noonLon) * radians) / Math.tan(declination)) / radians]);
  return [...dusk, ...lons.toReversed().map(lon => [lon, declination > 0 ? -90 : 90]), dusk[0]];
}
