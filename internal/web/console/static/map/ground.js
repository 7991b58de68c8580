// What never moves: land, borders, the grid and the names of places.

import * as ol from '../generated/ol.js';
import { range } from './sphere.js';

// The finer coast is ten times the size, so it is fetched only once someone zooms in.
const fineBelowMetresPerPixel = 3000;
// For each of the gazetteer's ranks: the metres to a pixel below which its places show.
const namedBelow = [16000, 12000, 9000, 7000, 4500, 3500, 2500, 1600, 1200, 900, 700];

export const fill = color => new ol.Fill({ color });
export const stroke = (color, width = 1, lineDash = undefined) => new ol.Stroke({ color, width, lineDash });
export const lettering = (text, colour, offsetX) =>
  new ol.Text({ text, font: `12px ${getComputedStyle(document.body).fontFamily}`, fill: fill(colour), stroke: stroke('#091521', 3), textAlign: 'left', offsetX });

const styles = {
  sea: new ol.Style({ fill: fill('#0b1a29') }), land: new ol.Style({ fill: fill('#284560'), zIndex: 1 }),
  border: new ol.Style({ stroke: stroke('#8fb0d044'), zIndex: 2 }), grid: new ol.Style({ stroke: stroke('#ffffff12'), zIndex: 3 }),
};

export function feature(geometry, style) {
  const made = new ol.Feature(geometry);
  made.setStyle(style);
  return made;
}

// once remembers what work gave for each set of arguments, unless it failed.
function once(work) {
  const results = new Map();
  return (...given) => {
    const key = given.map(argument => argument.title ?? argument).join();
    if (!results.has(key)) results.set(key, work(...given).catch(error => { results.delete(key); throw error; }));
    return results.get(key);
  };
}

const load = once(async name => (await fetch(`generated/${name}.json`)).json());

export const gazetteer = once(async () => (await load('places')).map(([name, region, country, lon, lat, rank]) => ({ name, region, country, point: [lon, lat], rank })));

const land = once(async (detail, projection) => {
  const { perDeg, cells } = await load(detail);
  const decode = text => {
    const flat = ol.decodeDeltas(text, 2, perDeg);
    return range(0, flat.length - 2, 2).map(i => projection.project([flat[i], flat[i + 1]]));
  };
  const parallel = lat => range(-180, 180, 2).map(lon => projection.project([lon, lat]));
  const meridian = lon => [-80, 80].map(lat => projection.project([lon, lat]));
  const stepDeg = detail === 'fine' ? 5 : 30;
  return new ol.VectorSource({
    features: [
      feature(new ol.Polygon([[...parallel(-90), ...parallel(90).reverse(), projection.project([-180, -90])]]), styles.sea),
      ...cells.filter(({ south }) => projection.shows([0, south + 9])).flatMap(cell => [
        feature(new ol.MultiPolygon(cell.land.map(rings => rings.map(decode))), styles.land),
        feature(new ol.MultiLineString(cell.borders.map(decode)), styles.border),
      ]),
      feature(new ol.MultiLineString([
        ...range(stepDeg - 90, 90 - stepDeg, stepDeg).filter(lat => projection.shows([0, lat])).map(parallel), ...range(-180, 179, stepDeg).map(meridian),
      ]), styles.grid),
    ],
  });
});

const names = once(async projection => {
  const dot = new ol.Circle({ radius: 1.5, fill: fill('#b4c6d8') });
  return new ol.VectorSource({
    features: (await gazetteer()).filter(({ point }) => projection.shows(point)).map(({ name, point, rank }) => {
      let style;
      return feature(new ol.Point(projection.project(point)), (_, resolution) => resolution * projection.metresPerUnit(point[1]) < namedBelow[rank]
        ? style ??= new ol.Style({ image: dot, text: lettering(name, '#b4c6d8', 6), zIndex: -rank }) : undefined);
    }),
  });
});

// addGround returns the function that brings its layers into step with a view.
export function addGround(map) {
  const [landLayer, nameLayer] = [{}, { declutter: true, zIndex: 4 }].map(options => new ol.VectorImageLayer({ imageRatio: 1.5, ...options }));
  map.addLayer(landLayer);
  map.addLayer(nameLayer);
  let latest, shown;
  return async (projection, metresPerPixel) => {
    if (shown !== projection) for (const layer of [landLayer, nameLayer]) layer.setSource(null);
    const asked = latest = Promise.all([
      land(metresPerPixel < fineBelowMetresPerPixel ? 'fine' : 'coarse', projection), metresPerPixel < namedBelow[0] ? names(projection) : null,
    ]);
    const sources = await asked.catch(() => null); // the next move tries again
    if (asked !== latest || !sources) return;
    landLayer.setSource(sources[0]);
    nameLayer.setSource(sources[1]);
    shown = projection;
  };
}
