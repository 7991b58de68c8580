// Turns Natural Earth's shapefiles into the console's coasts, borders and gazetteer.
//
// Shapes are cut into cells, so that the map draws only what is in view, and a polar view can
// leave out the far hemisphere. A line or a ring is a string in the encoded polyline format.

import { clipPolygon, clipPolyline } from 'lineclip';
import { writeFileSync } from 'node:fs';
import { encodeDeltas } from 'ol/format/Polyline.js';
import LineString from 'ol/geom/LineString.js';
import { read } from 'shapefile';

const features = async (scale, name) =>
  (await read(`${process.argv[2]}/${scale}/ne_${scale}_${name}.shp`, undefined, { encoding: 'windows-1252' })).features.filter(f => f.geometry);
const parts = async (scale, name) =>
  (await features(scale, name)).flatMap(({ geometry }) => geometry.type.startsWith('Multi') ? geometry.coordinates : [geometry.coordinates]);

// A long edge along a parallel must bend in a polar view, so no step is over a degree.
const inShortSteps = line => line.flatMap(([lon, lat], i) => {
  const [nextLon, nextLat] = line[i + 1] ?? [lon, lat];
  const steps = Math.max(1, Math.ceil(Math.abs(nextLon - lon)));
  return Array.from({ length: steps }, (_, step) => [lon + (nextLon - lon) * step / steps, lat + (nextLat - lat) * step / steps]);
});

// Cells overlap by about two pixels, or seams would show between them.
async function ground(scale, { cellDeg, overlapDeg, toleranceDeg, perDeg }) {
  const simple = line => new LineString(line).simplify(toleranceDeg).getCoordinates();
  const encode = line => encodeDeltas(inShortSteps(line).flat(), 2, perDeg);
  const polygons = (await parts(scale, 'land')).map(rings => rings.map(simple)).filter(([shore]) => shore.length > 3);
  const borders = (await parts(scale, 'admin_0_boundary_lines_land')).map(simple);
  const cells = [];
  for (let south = -90; south < 90; south += cellDeg) {
    for (let west = -180; west < 180; west += cellDeg) {
      const box = marginDeg => [west - marginDeg, south - marginDeg, west + cellDeg + marginDeg, south + cellDeg + marginDeg];
      const land = polygons.map(rings => rings.map(ring => clipPolygon(ring, box(overlapDeg)))).filter(([shore]) => shore.length > 2)
        .map(rings => rings.filter(ring => ring.length > 2).map(ring => encode([...ring, ring[0]])));
      if (land.length) cells.push({ south, land, borders: borders.flatMap(line => clipPolyline(line, box(0))).map(encode) });
    }
  }
  return JSON.stringify({ perDeg, cells });
}

writeFileSync('out/coarse.json', await ground('50m', { cellDeg: 90, overlapDeg: 0.6, toleranceDeg: 0.04, perDeg: 50 }));
writeFileSync('out/fine.json', await ground('10m', { cellDeg: 10, overlapDeg: 0.1, toleranceDeg: 0.003, perDeg: 400 }));

// Where the file's encoding lacked a letter, it has a question mark.
const region = ({ adm1name }) => adm1name && !adm1name.includes('?') ? adm1name : '';

// A place is [name, region, country, longitude, latitude, rank], the largest first. A low rank shows on a wide view.
const places = (await features('10m', 'populated_places_simple')).sort((a, b) => b.properties.pop_max - a.properties.pop_max)
  .map(({ properties: p, geometry }) => [p.name, region(p), p.adm0name, ...geometry.coordinates.map(degrees => +degrees.toFixed(3)), p.scalerank]);
writeFileSync('out/places.json', JSON.stringify(places));
