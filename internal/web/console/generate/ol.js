// The parts of OpenLayers that the console uses.

export { default as Feature } from 'ol/Feature.js';
export { default as Map } from 'ol/Map.js';
export { default as View } from 'ol/View.js';
export { default as ScaleLine } from 'ol/control/ScaleLine.js';
export { default as Zoom } from 'ol/control/Zoom.js';
export { boundingExtent } from 'ol/extent.js';
export { decodeDeltas } from 'ol/format/Polyline.js';
export { MultiLineString, MultiPoint, MultiPolygon, Point, Polygon } from 'ol/geom.js';
export { default as Draw } from 'ol/interaction/Draw.js';
export { default as Modify } from 'ol/interaction/Modify.js';
export { defaults as defaultInteractions } from 'ol/interaction/defaults.js';
export { default as VectorLayer } from 'ol/layer/Vector.js';
export { default as VectorImageLayer } from 'ol/layer/VectorImage.js';
export { Projection, addCoordinateTransforms, fromLonLat, get as getProjection, toLonLat } from 'ol/proj.js';
export { default as VectorSource } from 'ol/source/Vector.js';
export { getDistance, offset } from 'ol/sphere.js';
export { Circle, Fill, RegularShape, Stroke, Style, Text } from 'ol/style.js';
