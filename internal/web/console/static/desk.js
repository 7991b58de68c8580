// The tasking desk: from a place to its opportunities, to an order and its receipt.

import { first, pause, poll, post } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { mayTask, now, remember, stamp } from './live.js';
import { followOrder } from './order.js';
import { badge, place, satelliteLink, sentence, time } from './words.js';

const searchS = 12 * 3600;
const soonestS = 300; // nothing sooner leaves time for a cutoff and a pass
const availabilities = { own: 'our quota', borrow: 'would borrow', none: 'can’t be had' };
const lacks = {
  no_time: 'no seconds', no_energy: 'no energy', no_storage: 'no storage', no_pass: 'no pass in time',
  behind_lane: 'behind the lane', lane_full: 'lane is full', no_key: 'no key', not_visible: 'too brief', revoked: 'revoked', uncleared: 'not cleared',
};

// openDesk returns the function that picks a place. It tells scene what to mark.
export function openDesk(root, parameters, scene, signal) {
  const number = (name, label, value, min, max, step) => field(label, h('input', { name, type: 'number', required: true, value, min, max, step }));
  const request = form('request', values => pick([+values.lon, +values.lat]),
    number('lat', 'Latitude', parameters.lat, -90, 90, 'any'), number('lon', 'Longitude', parameters.lon, -180, 180, 'any'),
    field('Acknowledge', select({ name: 'acknowledge' }, [['now', 'now'], ['in_turn', 'in turn']])),
    number('duration_s', 'Seconds', 4, 1, 3600), number('energy_j', 'Energy, J', 800, 0, 2e9), number('storage_mb', 'Storage, MB', 400, 0, 2e9),
    field('Note', h('input', { name: 'note', maxlength: 128, autocomplete: 'off' })),
    field('If short', select({ name: 'if_short' }, [['refuse', 'refuse'], ['queue', 'queue']])), h('button', 'Search'));
  const found = h('div.scroll', { id: 'opportunities' }), where = h('span.readout'), detail = h('section.panel.order', { hidden: true });
  root.append(panel('desk', 'Task a place', request), detail, panel('found', 'Opportunities', found, where));

  let from, id = parameters.order, sending = false;
  const inputs = request.elements;
  const amounts = () => Object.fromEntries(['duration_s', 'energy_j', 'storage_mb'].map(name => [name, +inputs[name].value]));
  const keep = () => remember('map', { lon: scene.target?.[0], lat: scene.target?.[1], order: id });
  const watch = followOrder(detail, signal, order => {
    [id, scene.followed] = [order?.id, order?.satellite];
    keep();
  });

  const search = poll(signal, 3000, async () => {
    const { target } = scene;
    if (!target || !request.checkValidity()) return;
    // Rows must not slide from under a hand that is about to order.
    if (!from || !found.matches(':hover, :focus-within')) from = now() + soonestS;
    const opportunities = await first('opportunities', { lon: target[0], lat: target[1], from: stamp(from), to: stamp(from + searchS), limit: 40, ...amounts() });
    if (target !== scene.target) return;
    const isFirst = !found.querySelector('table');
    show(found, table(['Starts', 'Satellite', 'Availability', ''], opportunities.map(o => row(o, target)), 'No imager sees this place in the next 12 hours.'));
    // The soonest are often out of reach. Start just above the first that isn't.
    if (isFirst) found.querySelector('tr.own, tr.borrow')?.previousElementSibling?.scrollIntoView({ container: 'nearest' });
  });

  function row(o, target) {
    const lack = lacks[o.reason] ?? o.reason;
    return h('tr', { 'data-key': `${o.satellite} ${o.end}`, class: o.availability },
      h('td.time', time(o.start)), h('td', satelliteLink(o.satellite)),
      h('td', badge(o.availability, o.availability === 'none' && lack ? lack : availabilities[o.availability])),
      h('td.number', mayTask() && h('button', {
        onclick: () => order(o, target), 'aria-label': `Order at ${time(o.start)}, ${availabilities[o.availability]}`,
      }, o.availability === 'none' ? 'Try' : 'Order')));
  }

  async function order(o, target) {
    if (sending || !request.reportValidity()) return;
    sending = true;
    const body = {
      id: `console-${Array.from(crypto.getRandomValues(new Uint8Array(6)), byte => byte.toString(16).padStart(2, '0')).join('')}`,
      target, not_before: o.start, not_after: o.end, ...amounts(),
      acknowledge: inputs.acknowledge.value, if_short: inputs.if_short.value, note: inputs.note.value,
    };
    try {
      await send(body);
      watch(body.id);
    } catch (problem) {
      if (problem.final) watch(null, sentence(problem.message));
      else watch(body.id, `${sentence(problem.message)} The order may have been saved all the same; it will show here if so.`);
    }
    sending = false;
    search();
  }

  function pick(point) {
    scene.target = point.map(degrees => +degrees.toFixed(2));
    [inputs.lon.value, inputs.lat.value] = scene.target;
    from = null;
    show(where, place(scene.target));
    show(found, h('p.empty', 'Searching…'));
    keep();
    search();
  }

  // Each row orders the place that it was found for, so none may outlast a change of the place.
  request.addEventListener('change', () => {
    const typed = [+inputs.lon.value, +inputs.lat.value];
    if (request.checkValidity() && `${typed}` !== `${scene.target}`) pick(typed);
    else search();
  });
  show(found, h('p.empty', 'Click the map, or give a place above, to see when it can be imaged and on whose quota.'));
  if (request.checkValidity()) pick([+parameters.lon, +parameters.lat]);
  watch(id);
  return pick;
}

// send outlasts an election. The id makes a repeat harmless. A no to a repeat
// doesn't show that an earlier attempt changed nothing, so that one's doubt stands.
async function send(body) {
  let doubt;
  for (let attempt = 1; ; attempt++) {
    try {
      return await post('orders', body);
    } catch (problem) {
      if (problem.final || attempt === 4) throw doubt ?? problem;
      if (problem.status !== 429) doubt = problem;
      await pause(500);
    }
  }
}
