// The ways to flatten the globe, and how each draws points, lines and areas.

import * as ol from '../generated/ol.js';
import { earthRadiusM, path, radians } from './sphere.js';

class Projection {
  // A description has a title; OpenLayers' own projection; forward and back, between
  // points and map coordinates; metresPerUnit on the ground at a latitude; the
  // latitudes that it shows, from south to north; and the extent to start with.
  constructor(description) { Object.assign(this, description); }

  shows = ([, lat]) => this.south <= lat && lat <= this.north;
  project = ([lon, lat]) => this.forward([lon, Math.max(this.south, Math.min(this.north, lat))]);

  points = points => new ol.MultiPoint(points.filter(this.shows).map(this.project));
  lines = (lines, stepDeg = 3) => new ol.MultiLineString(lines.filter(line => line.some(this.shows)).map(line => path(line, stepDeg).map(this.project)));
  areas = (polygons, stepDeg = 3) => new ol.MultiPolygon(polygons.filter(([shore]) => shore.some(this.shows))
    .map(rings => rings.map(ring => this.#closed(path(ring, stepDeg)).map(this.project))));

  // A ring around a pole ends a whole turn from its start. A cylinder's edge must close it.
  #closed(ring) {
    const [[firstLon, lat], [lastLon]] = [ring[0], ring.at(-1)], pole = 90 * Math.sign(lat);
    return this.native.canWrapX() && Math.abs(lastLon - firstLon) > 180 ? [...ring, [lastLon, pole], [firstLon, pole], ring[0]] : ring;
  }
}

// Polar views are stereographic, so shapes are true.
function polar(title, sign) {
  const rimM = 2 * earthRadiusM, native = new ol.Projection({ code: title, units: 'm', extent: [-rimM, -rimM, rimM, rimM] });
  const forward = ([lon, lat]) => {
    const outM = rimM * Math.tan((90 - sign * lat) * radians / 2);
    return [outM * Math.sin(lon * radians), -sign * outM * Math.cos(lon * radians)];
  };
  const back = ([x, y]) => [Math.atan2(x, -sign * y) / radians, sign * (90 - 2 * Math.atan(Math.hypot(x, y) / rimM) / radians)];
  ol.addCoordinateTransforms('EPSG:4326', native, forward, back);
  return new Projection({
    title, native, forward, back, metresPerUnit: lat => (1 + Math.sin(sign * lat * radians)) / 2,
    south: Math.min(0, 90 * sign), north: Math.max(0, 90 * sign), whole: [-4e6, -4e6, 4e6, 4e6],
  });
}

// The whole Earth fits this one, but it stretches high latitudes.
export const world = new Projection({
  title: 'World', native: ol.getProjection('EPSG:4326'), forward: point => point, back: point => point, metresPerUnit: () => earthRadiusM * radians,
  south: -90, north: 90, whole: [-180, -90, 180, 90],
});
export const mercator = new Projection({
  title: 'Mercator', native: ol.getProjection('EPSG:3857'), forward: point => ol.fromLonLat(point), back: point => ol.toLonLat(point),
  metresPerUnit: lat => Math.cos(lat * radians), south: -85, north: 85, whole: [-2e7, -8e6, 2e7, 1.2e7],
});
export const north = polar('North', 1);
export const south = polar('South', -1);
