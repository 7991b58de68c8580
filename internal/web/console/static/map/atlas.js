// A map that zooms, pans and changes projection. OpenLayers does the drawing.

import { h, show } from '../dom.js';
import * as ol from '../generated/ol.js';
import { place } from '../words.js';
import { addGround, feature } from './ground.js';
import { mercator, north, south, world } from './projections.js';
import { middle, near, range, tidy } from './sphere.js';

const closestMetresPerPixel = 20;
const placeMetresPerPixel = 500;
const arrows = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] };
const zooms = { '+': 1, '=': 1, '-': -1 };

// The next page's map starts where the last one was left.
let left = { projection: world };

export class Atlas {
  element = h('div.chart', {
    id: 'world', tabindex: 0, role: 'application', 'aria-label': 'Map. The arrow keys pan, plus and minus zoom, and Enter picks the place in the middle.',
  });
  views = h('div.choice', { role: 'group', 'aria-label': 'Projection' });
  readout = h('span.readout');
  cursor = null; // the point under the mouse
  onpick = () => {};
  #redraws = [];
  #followGround;
  #fitted; // where the view was when it last showed all

  // open needs the element to be on the page.
  open(signal) {
    this.map = new ol.Map({
      target: this.element, controls: [new ol.Zoom(), new ol.ScaleLine()],
      interactions: ol.defaultInteractions({ altShiftDragRotate: false, pinchRotate: false, shiftDragZoom: false, keyboard: false }),
    });
    for (const button of this.element.querySelectorAll('button')) button.tabIndex = -1; // the map itself takes + and -
    this.#followGround = addGround(this.map);
    this.#look(left.projection, left.centre, left.metresPerPixel);

    const pick = (point, event) => point && this.onpick(point, event);
    this.map.on('change:size', () => this.#fitted === this.#where() && this.#look(this.projection)); // as when an alarm comes or goes
    this.map.on('moveend', () => this.#moved());
    this.map.on('pointermove', ({ coordinate }) => this.#pointAt(this.pointOf(coordinate)));
    this.map.on('singleclick', ({ coordinate, originalEvent }) => pick(this.pointOf(coordinate), originalEvent));
    this.element.addEventListener('pointerleave', () => this.#pointAt(null));
    this.element.addEventListener('keydown', event => event.key === 'Enter' ? pick(this.#centre(), event) : this.#steer(event));
    signal.addEventListener('abort', () => this.map.dispose());
  }

  // layer returns the function that draws it again. Given the projection, make returns a list of
  // [geometry, style]. A layer that seldom changes is kept as a picture.
  layer(zIndex, make, { seldom } = {}) {
    const source = new ol.VectorSource();
    this.map.addLayer(new (seldom ? ol.VectorImageLayer : ol.VectorLayer)({ source, zIndex, updateWhileAnimating: true, updateWhileInteracting: true }));
    const redraw = () => {
      source.clear(true);
      source.addFeatures(make(this.projection).filter(Boolean).map(([geometry, style]) => feature(geometry, style)));
    };
    this.#redraws.push(redraw);
    return redraw;
  }

  // pointOf is null off the globe.
  pointOf(coordinate) {
    const point = tidy(this.projection.back(coordinate));
    return this.projection.shows(point) ? point : null;
  }

  get metresPerPixel() {
    return this.map.getView().getResolution() * this.projection.metresPerUnit(this.#centre()?.[1] ?? 0);
  }

  // bounds is the west, south, east and north of what is in view.
  get bounds() {
    const extent = this.map.getView().calculateExtent(), centre = this.projection.back(this.map.getView().getCenter()), parts = range(0, 1, 1 / 8);
    const points = parts.flatMap(across => parts.map(up => this.projection.back([0, 1].map(i => extent[i] + (extent[i + 2] - extent[i]) * (i ? up : across)))));
    const lons = points.map(point => near(point, centre)[0]), lats = points.map(([, lat]) => Math.max(-90, Math.min(90, lat)));
    const [west, bottom, east, top] = [Math.min(...lons), Math.min(...lats), Math.max(...lons), Math.max(...lats)];
    if (east - west < 270) return [...tidy([west, bottom]), ...tidy([east, top])];
    return [-180, this.projection === south ? -90 : +bottom.toFixed(3), 180, this.projection === north ? 90 : +top.toFixed(3)]; // with any pole
  }

  // goTo frames some points, in a projection that shows their shape truly.
  goTo(points) {
    const centre = middle(points), pole = centre[1] > 0 ? north : south;
    const isPolar = this.projection === pole || points.some(([, lat]) => Math.abs(lat) > 80);
    this.#look(isPolar && points.every(pole.shows) ? pole : mercator, centre, placeMetresPerPixel);
    const view = this.map.getView(), extent = this.projection.lines(points.map(point => [centre, point])).getExtent();
    if (points.length > 1) view.fit(extent, { padding: [50, 50, 50, 50], minResolution: view.getResolution() / 3 });
  }

  // The library's own keys glide, and a quick Enter would pick a place on the way.
  #steer(event) {
    const view = this.map.getView(), { key, shiftKey, ctrlKey, metaKey, altKey } = event;
    if (ctrlKey || metaKey || altKey || !arrows[key] && !zooms[key]) return;
    event.preventDefault();
    if (zooms[key]) view.adjustZoom(zooms[key]);
    else view.adjustCenter(arrows[key].map(sign => sign * (shiftKey ? 6 : 60) * view.getResolution()));
  }

  #where() { return `${this.map.getView().getCenter()} ${this.map.getView().getResolution()}`; }
  #centre() { return this.pointOf(this.map.getView().getCenter()); }

  #look(projection, centre, metresPerPixel) {
    [this.projection, this.cursor] = [projection, null];
    const perUnit = projection.metresPerUnit(60);
    const view = new ol.View({
      projection: projection.native, multiWorld: true, enableRotation: false,
      extent: projection.native.canWrapX() ? projection.native.getExtent().map((edge, i) => i % 2 ? edge : edge * 100) : projection.native.getExtent(),
      constrainOnlyCenter: true, minResolution: closestMetresPerPixel / perUnit, maxResolution: (projection.native.getExtent()[2] * 2) / 320,
    });
    this.map.setView(view);
    this.map.updateSize();
    if (centre && projection.shows(centre)) {
      view.setCenter(projection.project(centre));
      view.setResolution(metresPerPixel / projection.metresPerUnit(centre[1]));
    } else {
      view.fit(projection.whole, { size: this.map.getSize() });
      this.#fitted = this.#where();
    }
    this.element.dataset.projection = projection.title;
    show(this.views, [world, mercator, north, south].map(other =>
      h('button', { 'aria-pressed': `${other === projection}`, onclick: () => this.#switchTo(other) }, other.title)));
    for (const redraw of this.#redraws) redraw();
    this.#moved();
  }

  // A close view stays on its place. The world's button, or the one that is already pressed, shows all.
  #switchTo(projection) {
    const stays = projection !== world && projection !== this.projection && this.metresPerPixel < 10000;
    this.#look(projection, stays && this.#centre(), this.metresPerPixel);
  }

  #moved() {
    const { projection, metresPerPixel } = this;
    const isWhole = projection === world && this.map.getView().getResolution() * this.element.clientWidth >= 359;
    left = { projection, centre: !isWhole && this.#centre(), metresPerPixel };
    this.#followGround(projection, metresPerPixel);
    this.#pointAt(this.element.matches(':focus-visible') ? this.#centre() : this.cursor);
  }

  #pointAt(point) {
    this.cursor = point;
    show(this.readout, point && place(point));
  }
}
