// The map: the fleet, the stations and their contacts, with the desk beside it.

import { first, poll } from './api.js';
import { openDesk } from './desk.js';
import { h, legend, panel, show, table } from './dom.js';
import { address, countReachable, live, tick } from './live.js';
import { crosshair } from './map/area.js';
import { Atlas } from './map/atlas.js';
import { ring, showFleet } from './map/fleet.js';
import { orderLink, stateOf } from './order.js';
import { count, satelliteLink, spaced, time, tint } from './words.js';

export const title = 'Map';

const marks = { granted: ring('#5fdc9bb0', 3), denied: ring('#ff6b6bb0', 3) };
const markOf = order => order.window && !['expired', 'cancelled'].includes(order.state) ? marks.granted : marks.denied;

export function open(root, parameters, signal) {
  const atlas = new Atlas(), figures = h('dl.figures'), latest = h('div.scroll'), desk = h('aside', { 'aria-label': 'The desk' });
  const key = legend({ style: tint(live.status.nation) },
    { imager: 'imager', relay: 'relay', station: 'station', contact: 'contact', busy: 'in the lab’s crisis', granted: 'target granted', denied: 'not granted' });
  root.append(desk, panel('world', 'Fleet', [atlas.element, h('footer', key, atlas.readout)], atlas.views),
    panel('now', 'Now', figures), panel('latest', 'Latest orders', latest));
  atlas.open(signal);
  const fleet = showFleet(atlas, signal);

  let orders = [], target;
  const drawOrders = atlas.layer(3, projection => [...Map.groupBy(orders.filter(order => order.target), markOf)]
    .map(([mark, some]) => [projection.points(some.map(order => order.target)), mark]), { seldom: true });
  const drawTarget = atlas.layer(5, projection => target ? [[projection.points([target]), crosshair]] : []);

  const pick = openDesk(desk, parameters, signal, {
    mark(point) {
      target = point;
      drawTarget();
    },
    goTo: point => atlas.goTo([point]),
    follow(satellite) { fleet.followed = satellite; },
  });
  // Satellites pass under the cursor all the time, so a plain click is always for the place.
  atlas.onpick = (point, { shiftKey }) => {
    if (shiftKey && fleet.pointed >= 0) location.hash = address('satellite', { satellite: fleet.pointed });
    else pick(point);
  };

  poll(signal, 2000, async () => {
    orders = await first('orders', { newest: true, limit: 200 });
    drawOrders();
    show(latest, table(['Order', 'State', 'Satellite', 'When, or why not'], orders.slice(0, 12).map(order =>
      h('tr', { 'data-key': order.id }, h('td.id', orderLink(order)), h('td', stateOf(order)), h('td', satelliteLink(order.satellite)),
        order.window ? h('td.time', time(order.window.start)) : h('td.dim', spaced(order.reason ?? '–')))), 'No orders yet.'));
  });
  tick(signal, 1000, () => show(figures, summary(fleet.areContactsKnown() ? fleet.contacts : null)));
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
