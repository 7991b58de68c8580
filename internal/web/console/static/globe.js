// Drawing the Earth and the fleet on a canvas.

import { live, now, seconds, stationOf } from './live.js';
import { colour, satelliteName, stationName } from './words.js';

const radians = Math.PI / 180;
const ink = { sea: '#091521', land: '#24405a', grid: '#ffffff10', label: '#7f95ab', night: '#00040c50', idle: '#93a9bf', lost: '#ff6b6b', hot: '#ffb454', pick: '#ffffff' };
const polarEdgeDeg = 52; // a station at 72° sees about this far

// A projection gives a place's position as fractions of the canvas.
export const flat = {
  project: ([lon, lat]) => [lon / 360 + 0.5, 0.5 - lat / 180],
  shows: () => true,
  turns: [-360, 0, 360], // what crosses the date line is drawn on both sides
};

export const polar = sign => ({
  project([lon, lat]) {
    const out = (90 - sign * lat) / (90 - polarEdgeDeg) / 2;
    return [0.5 + out * Math.sin(lon * radians), 0.5 + sign * out * Math.cos(lon * radians)];
  },
  shows: ([, lat]) => sign * lat > polarEdgeDeg - 10,
  turns: [0],
});

const land = fetch('land.json').then(response => response.json()).then(rings => rings.map(steps => {
  const ring = [];
  for (let i = 0, lon = 0, lat = 0; i < steps.length; i += 2) ring.push([(lon += steps[i]) / 10, (lat += steps[i + 1]) / 10]);
  return ring;
}));

const range = (from, to, step) => Array.from({ length: Math.floor((to - from) / step) + 1 }, (_, i) => from + i * step);
const vector = ([lon, lat]) => [Math.cos(lat * radians) * Math.cos(lon * radians), Math.cos(lat * radians) * Math.sin(lon * radians), Math.sin(lat * radians)];
const near = ([lon, lat], [otherLon]) => [lon - 360 * Math.round((lon - otherLon) / 360), lat];

// between follows the great circle, which matters near the poles.
function between(a, b, part) {
  const to = vector(b);
  const [x, y, z] = vector(a).map((from, i) => from + (to[i] - from) * part);
  return [Math.atan2(y, x) / radians, Math.atan2(z, Math.hypot(x, y)) / radians];
}

// position is where a satellite is at a time, if the tracks reach that far.
export function position(tracks, satellite, atS) {
  const steps = (atS - seconds(tracks.from)) / tracks.step_s;
  const track = tracks.satellites[satellite], i = Math.floor(steps);
  return track[i] && track[i + 1] && between(track[i], track[i + 1], steps - i);
}

// night outlines the dark side, to within the few degrees that a wall needs.
function night(atS) {
  const sunLat = -23.44 * Math.cos(2 * Math.PI * (atS / 86400 + 10) / 365.2422), sunLon = 180 - atS % 86400 / 240;
  const edge = range(-180, 180, 2).map(lon => [lon, Math.atan(-Math.cos((lon - sunLon) * radians) / Math.tan(sunLat * radians)) / radians]);
  return [...edge, [180, sunLat > 0 ? -90 : 90], [-180, sunLat > 0 ? -90 : 90]];
}

export class Globe {
  #ground = document.createElement('canvas'); // what never moves is drawn once
  #rings = [];
  #width = 0;
  #height = 0;

  constructor(canvas, projection) {
    this.canvas = canvas;
    this.projection = projection;
    land.then(rings => {
      this.#rings = rings.filter(ring => ring.some(projection.shows));
      this.#width = 0;
    });
  }

  pixel(point) {
    const [x, y] = this.projection.project(point);
    return [x * this.#width, y * this.#height];
  }

  #trace(pen, points) {
    for (const turn of this.projection.turns) {
      points.forEach(([lon, lat], i) => pen[i ? 'lineTo' : 'moveTo'](...this.pixel([lon + turn, lat])));
    }
  }

  #stroke(pen, points, style, dashes = []) {
    pen.beginPath();
    this.#trace(pen, points);
    pen.strokeStyle = style;
    pen.setLineDash(dashes);
    pen.stroke();
    pen.setLineDash([]);
  }

  #circle(pen, point, radius) {
    pen.beginPath();
    pen.arc(...this.pixel(point), radius, 0, 2 * Math.PI);
  }

  #label(pen, point, text, style) {
    const [x, y] = this.pixel(point);
    pen.fillStyle = style;
    pen.textAlign = x > this.#width - 100 ? 'right' : 'left';
    pen.fillText(text, x + (pen.textAlign === 'left' ? 10 : -10), Math.max(y - 6, 12));
  }

  #pen(canvas) {
    const pen = canvas.getContext('2d');
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.font = `11px ${getComputedStyle(this.canvas).fontFamily}`;
    return pen;
  }

  #drawGround() {
    [this.#width, this.#height] = [this.canvas.clientWidth, this.canvas.clientHeight];
    this.canvas.width = this.#ground.width = this.#width * devicePixelRatio;
    this.canvas.height = this.#ground.height = this.#height * devicePixelRatio;
    const pen = this.#pen(this.#ground);
    pen.fillStyle = ink.sea;
    pen.fillRect(0, 0, this.#width, this.#height);
    pen.beginPath();
    for (const ring of this.#rings) this.#trace(pen, ring);
    pen.fillStyle = ink.land;
    pen.fill();
    for (const lon of range(-180, 150, 30)) this.#stroke(pen, [[lon, -90], [lon, 90]], ink.grid);
    for (const lat of range(-60, 60, 30)) {
      this.#stroke(pen, range(-180, 180, 5).map(lon => [lon, lat]), ink.grid);
      if (this.projection === flat) this.#label(pen, [-182, lat - 1], lat ? `${Math.abs(lat)}° ${lat < 0 ? 'S' : 'N'}` : '0°', ink.label);
    }
  }

  draw(scene) {
    if (!this.canvas.clientWidth || !this.canvas.clientHeight) return;
    if (this.canvas.clientWidth !== this.#width || this.canvas.clientHeight !== this.#height) this.#drawGround();
    const pen = this.#pen(this.canvas);
    pen.drawImage(this.#ground, 0, 0, this.#width, this.#height);
    if (this.projection === flat) {
      pen.beginPath();
      this.#trace(pen, night(now()));
      pen.fillStyle = ink.night;
      pen.fill();
      this.#drawTargets(pen, scene);
    }
    this.#drawFleet(pen, scene);
    this.#drawStations(pen, scene);
    if (this.projection === flat) this.#drawPicks(pen, scene);
  }

  #drawTargets(pen, { orders }) {
    for (const { target, window } of orders) {
      if (!target) continue;
      this.#circle(pen, target, 3);
      pen.strokeStyle = window ? '#5fdc9bb0' : '#ff6b6bb0';
      pen.stroke();
    }
  }

  #drawFleet(pen, { positions, contacts }) {
    const speaking = new Set();
    for (const { satellite, station, nation } of contacts) {
      const from = stationOf(station)?.position, to = positions[satellite];
      if (!from || !to || !this.projection.shows(from)) continue;
      speaking.add(satellite);
      // A nation's own contacts stand out, and those it can't use recede.
      pen.globalAlpha = nation === live.status.nation ? 0.95 : stationOf(station).reachable ? 0.24 : 0.06;
      const line = [from];
      for (const part of this.projection === flat ? range(0.125, 1, 0.125) : [1]) line.push(near(between(from, to, part), line.at(-1)));
      this.#stroke(pen, line, colour(nation));
    }
    pen.globalAlpha = 1;
    const hot = live.lab?.crisis?.running ? live.lab.crisis.satellites : [];
    positions.forEach((point, satellite) => {
      if (!point || !this.projection.shows(point)) return;
      const isRelay = live.satellites[satellite].kind === 'relay';
      pen.fillStyle = pen.strokeStyle = hot.includes(satellite) ? ink.hot : speaking.has(satellite) ? ink.pick : ink.idle;
      this.#circle(pen, point, (isRelay ? 2.8 : 2) * (this.projection === flat ? 1 : 0.75));
      pen[isRelay ? 'stroke' : 'fill']();
      if (!hot.includes(satellite)) return;
      this.#circle(pen, point, 6);
      pen.stroke();
    });
  }

  #drawStations(pen, { pointed }) {
    for (const { station, position: point, nation, reachable } of live.stations) {
      if (!this.projection.shows(point)) continue;
      const [x, y] = this.pixel(point), size = (nation === live.status.nation ? 7 : 5) * (this.projection === flat ? 1 : 0.7);
      pen.beginPath();
      for (const [right, down] of [[0, -1], [0.9, 0.7], [-0.9, 0.7]]) pen.lineTo(x + right * size, y + down * size);
      pen.closePath();
      [pen.fillStyle, pen.strokeStyle] = reachable ? [colour(nation), ink.sea] : [ink.sea, ink.lost];
      pen.fill();
      pen.stroke();
      if (pointed.station === station && this.projection === flat) this.#label(pen, point, stationName(station), ink.pick);
    }
  }

  #drawPicks(pen, { tracks, positions, pointed, followed, target, cursor }) {
    for (const satellite of new Set([pointed.satellite, followed])) {
      if (!positions[satellite]) continue;
      const line = [positions[satellite]];
      for (const aheadS of range(30, 3000, 30)) {
        const point = position(tracks, satellite, now() + aheadS);
        if (point) line.push(near(point, line.at(-1)));
      }
      this.#stroke(pen, line, '#ffffff80', [3, 4]);
      this.#circle(pen, line[0], 6);
      pen.strokeStyle = ink.pick;
      pen.stroke();
      this.#label(pen, line[0], satelliteName(satellite), ink.pick);
    }
    if (cursor) {
      this.#stroke(pen, [[-180, cursor[1]], [180, cursor[1]]], '#ffffff50');
      this.#stroke(pen, [[cursor[0], -90], [cursor[0], 90]], '#ffffff50');
    }
    if (target) {
      const [x, y] = this.pixel(target);
      this.#circle(pen, target, 8);
      for (const [right, down] of [[1, 0], [-1, 0], [0, 1], [0, -1]]) {
        pen.moveTo(x + 4 * right, y + 4 * down);
        pen.lineTo(x + 14 * right, y + 14 * down);
      }
      [pen.strokeStyle, pen.lineWidth] = ['#6fd6c4', 2];
      pen.stroke();
      pen.lineWidth = 1;
    }
  }
}
