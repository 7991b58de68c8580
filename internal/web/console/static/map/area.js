// Drawing an area on the map, and moving its corners.

import * as ol from '../generated/ol.js';
import { ring } from './fleet.js';
import { feature, fill, stroke } from './ground.js';
import { flatPath, near, ringThrough, tidy } from './sphere.js';

const accent = '#6fd6c4';
const edge = new ol.Style({ stroke: stroke('#e8f6f3', 1.5) }), inside = new ol.Style({ fill: fill(`${accent}14`) });
const corner = new ol.Style({ image: new ol.Circle({ radius: 4.5, fill: fill('#070c13'), stroke: stroke(accent, 2) }) });
const mostHandles = 60;

export const crosshair = [ring(accent, 8, 2), new ol.Style({ image: new ol.RegularShape({ points: 4, radius: 14, radius2: 0, stroke: stroke(accent, 1.5) }) })];

export const polygonsOf = ({ type, coordinates }) => ({ Polygon: [coordinates], MultiPolygon: coordinates })[type] ?? [];
export const pointsOf = geometry => ({ Point: [geometry.coordinates], MultiPoint: geometry.coordinates })[geometry.type] ?? polygonsOf(geometry).flat(2);

// outline is how a GeoJSON geometry is drawn. Its edges are straight in longitude and latitude, as the node takes them.
export function outline(projection, geometry) {
  const polygons = polygonsOf(geometry).map(rings => rings.map(flatPath));
  return polygons.length ? [[projection.areas(polygons), inside], [projection.lines(polygons.flat()), edge]] : [[projection.points(pointsOf(geometry)), crosshair]];
}

// An AreaEditor holds a GeoJSON geometry, or none. It calls onChange when that changes, and when drawing starts or stops.
export class AreaEditor {
  geometry = null;
  #atlas;
  #onChange;
  #handles = new ol.VectorSource({ wrapX: false });
  #draw;
  #redraw;

  constructor(atlas, onChange) {
    [this.#atlas, this.#onChange] = [atlas, onChange];
    const { map } = atlas;
    this.#redraw = atlas.layer(5, projection => this.geometry ? outline(projection, this.geometry) : []);
    map.addLayer(new ol.VectorLayer({ source: this.#handles, zIndex: 7 }));

    const modify = new ol.Modify({ source: this.#handles, style: corner });
    modify.on('modifyend', () => this.set(this.#polygon(this.#handles.getFeatures()[0].getGeometry().getCoordinates())));
    map.addInteraction(modify);

    this.#draw = new ol.Draw({ type: 'Polygon', wrapX: true, stopClick: true, style: sketch => this.#sketchStyle(sketch.getGeometry()) });
    this.#draw.on('drawend', ({ feature }) => this.set(this.#polygon(feature.getGeometry().getCoordinates()[0].slice(0, -1))));
    this.#draw.setActive(false);
    map.addInteraction(this.#draw);
    map.on('change:view', () => this.#draw.abortDrawing());
    map.on('moveend', () => this.#placeHandles());
  }

  get drawing() { return this.#draw.getActive(); }

  set(geometry) {
    this.geometry = geometry;
    this.#change(false);
  }

  start() {
    this.geometry = null;
    this.#change(true);
  }

  addCorner(point) { this.#draw.appendCoordinates([this.#atlas.projection.project(point)]); }
  undoCorner() { this.#draw.removeLastPoint(); }

  // finish does nothing until there are three corners.
  finish() {
    const sketch = this.#draw.getOverlay().getSource().getFeatures().map(f => f.getGeometry()).find(g => g.getType() === 'Polygon');
    if (sketch?.getCoordinates()[0].length >= 5) this.#draw.finishDrawing(); // with the cursor, and the first again
  }

  #change(drawing) {
    this.#draw.setActive(drawing);
    this.#placeHandles();
    this.#redraw();
    this.#onChange();
  }

  #polygon(coordinates) {
    const corners = coordinates.map(coordinate => tidy(this.#atlas.projection.back(coordinate)));
    return { type: 'Polygon', coordinates: [ringThrough(corners)] };
  }

  // Only one plain ring has handles. Anything more came from a file, and is mended there.
  #placeHandles() {
    this.#handles.clear();
    const { map, projection } = this.#atlas, [shore, ...holes] = this.geometry?.type === 'Polygon' ? this.geometry.coordinates : [];
    if (!shore || holes.length || shore.length > mostHandles || !shore.every(point => projection.shows(point) && Math.abs(point[1]) < 90)) return;
    const handles = projection.points(shore.slice(0, -1).map(point => near(point, shore[0])));
    // A cylinder repeats sideways, and only the copy that holds the handles could be dragged.
    const turn = 2 * projection.native.getExtent()[2], away = map.getView().getCenter()[0] - handles.getFirstCoordinate()[0];
    if (projection.native.canWrapX()) handles.translate(turn * Math.round(away / turn), 0);
    this.#handles.addFeature(feature(handles, corner));
  }

  #sketchStyle(geometry) {
    if (geometry.getType() !== 'Polygon') return geometry.getType() === 'Point' ? corner : null;
    const { projection } = this.#atlas, ring = geometry.getCoordinates()[0].map(projection.back);
    return [...outline(projection, { type: 'Polygon', coordinates: [ringThrough(ring.slice(0, -1))] }), [projection.points(ring), corner]].map(([shape, style]) => {
      const placed = style.clone();
      placed.setGeometry(shape);
      return placed;
    });
  }
}
