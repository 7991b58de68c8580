// The map: the fleet, the stations and their contacts, with the desk beside it.

import { first, get, list, poll } from './api.js';
import { openDesk } from './desk.js';
import { h, panel, show, table } from './dom.js';
import { Globe, flat, polar, position } from './globe.js';
import { address, countReachable, isFlown, live, now, seconds, stamp, tick } from './live.js';
import { orderLink, stateOf } from './order.js';
import { count, place, satelliteLink, spaced, time, tint } from './words.js';

export const title = 'Map';

const arrows = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, 1], ArrowDown: [0, -1] };
const clamp = (value, limit) => Math.max(-limit, Math.min(limit, value));

export function open(root, parameters, signal) {
  const scene = { tracks: null, positions: [], contacts: [], orders: [], pointed: {}, followed: null, target: null, cursor: null };
  let passes = [], knownUntilS = 0;

  const world = new Globe(h('canvas', { id: 'world', tabindex: 0, role: 'application', 'aria-label': 'World map. Arrow keys move the cursor, and Enter picks the place.' }), flat);
  const poles = [['North', 1], ['South', -1]].map(([name, sign]) => new Globe(h('canvas', { role: 'img', 'aria-label': `Contacts around the ${name} Pole` }), polar(sign)));
  const readout = h('span.readout'), figures = h('dl.figures'), latest = h('div.scroll'), desk = h('aside');
  root.append(
    panel('world', 'Fleet', h('div.chart', world.canvas), legend(), readout),
    panel('poles', 'Contacts, north and south', h('div', poles.map(pole => pole.canvas), figures)),
    panel('latest', 'Latest orders', latest), desk);

  const pick = openDesk(desk, parameters, scene, signal);
  steer(world, scene, pick);

  poll(signal, 1000, async () => {
    const reachS = scene.tracks ? seconds(scene.tracks.from) + scene.tracks.step_s * (scene.tracks.satellites[0].length - 1) : 0;
    if (reachS < now() + 3000) {
      const tracks = await get('tracks');
      if (tracks.satellites.length > live.satellites.length) live.satellites = await list('satellites'); // one has been added
      scene.tracks = tracks;
    }
  });
  poll(signal, 3000, async () => {
    const toS = now() + Math.min(60 + 6 * live.status.speed, 3600);
    [passes, knownUntilS] = [await list('passes', { from: stamp(now()), to: stamp(toS), limit: 5000 }), toS];
    for (const pass of passes) [pass.startS, pass.endS] = [seconds(pass.start), seconds(pass.end)];
  });
  poll(signal, 2000, async () => {
    scene.orders = await first('orders', { newest: true, limit: 200 });
    show(latest, table(['Order', 'State', 'Satellite', 'When, or why not'], scene.orders.slice(0, 12).map(order =>
      h('tr', { 'data-key': order.id }, h('td.id', orderLink(order)), h('td', stateOf(order)), h('td', satelliteLink(order.satellite)),
        order.window ? h('td.time', time(order.window.start)) : h('td.dim', spaced(order.reason ?? '–')))), 'No orders yet.'));
  });

  // At real speed a satellite moves a fifth of a pixel a second.
  const calm = matchMedia('(prefers-reduced-motion: reduce)').matches || live.status.speed < 5;
  const draw = () => {
    const nowS = now();
    scene.positions = scene.tracks?.satellites.map((_, satellite) => position(scene.tracks, satellite, nowS)) ?? [];
    scene.contacts = passes.filter(pass => pass.startS <= nowS && nowS < pass.endS && isFlown(pass));
    for (const globe of [world, ...poles]) globe.draw(scene);
    show(readout, scene.cursor ? place(scene.cursor) : 'Click a place to image it');
  };
  tick(signal, calm ? 500 : 80, draw);
  for (const type of ['keydown', 'click']) world.canvas.addEventListener(type, draw);
  tick(signal, 1000, () => show(figures, summary(now() < knownUntilS ? scene.contacts : null)));
}

function legend() {
  const key = (kind, text) => h('span', h('i', { class: kind }), text);
  return h('div.legend', { style: tint(live.status.nation) }, key('imager', 'imager'), key('relay', 'relay'), key('station', 'station'),
    key('contact', 'contact'),
    key('busy', 'wanted in the lab’s crisis'), key('granted', 'target granted'), key('denied', 'not granted'));
}

function summary(contacts) {
  const figure = (label, value, whole, wrong) => h('div', h('dt', label), h('dd', { class: wrong && 'wrong' }, value == null ? '?' : count(value), whole && h('small', ` / ${count(whole)}`)));
  const reachable = countReachable(live.stations);
  return [
    figure('In contact', contacts && new Set(contacts.filter(contact => contact.reachable).map(contact => contact.satellite)).size, live.satellites.length),
    figure('Stations reachable', reachable, live.stations.length, reachable < live.stations.length),
    figure('Orders granted', live.status.feeds.orders),
  ];
}

// steer lets the mouse and the keyboard point at things, and pick a place.
function steer(world, scene, pick) {
  const { canvas } = world;
  const pointAt = cursor => {
    scene.cursor = cursor;
    const [x, y] = cursor ? world.pixel(cursor) : [NaN, NaN];
    const under = points => points.findIndex(point => point && Math.hypot(world.pixel(point)[0] - x, world.pixel(point)[1] - y) < 7);
    scene.pointed = { satellite: under(scene.positions), station: live.stations[under(live.stations.map(station => station.position))]?.station };
  };
  // Satellites pass under the cursor all the time, so a plain click is always for the place.
  const choose = ({ shiftKey }) => {
    if (shiftKey && scene.pointed.satellite >= 0) location.hash = address('satellite', { satellite: scene.pointed.satellite });
    else pick(scene.cursor.map(deg => +deg.toFixed(2))); // a pixel is far wider
  };
  const mouse = event => pointAt([clamp(event.offsetX / canvas.clientWidth * 360 - 180, 180), clamp(90 - event.offsetY / canvas.clientHeight * 180, 90)]);
  canvas.onmousemove = mouse;
  canvas.onmouseleave = canvas.onblur = () => pointAt(null);
  canvas.onclick = event => {
    mouse(event);
    choose(event);
  };
  canvas.onkeydown = event => {
    if (!arrows[event.key] && event.key !== 'Enter') return;
    event.preventDefault();
    const [lon, lat] = scene.cursor ?? scene.target ?? [0, 0], [east, north] = arrows[event.key] ?? [0, 0], stepDeg = event.shiftKey ? 1 : 5;
    pointAt([clamp(lon + east * stepDeg, 180), clamp(lat + north * stepDeg, 90)]);
    if (event.key === 'Enter') choose(event);
  };
}
