// The tasking desk: from a place to its opportunities, to an order and its receipt.

import { first, list, poll } from './api.js';
import { field, form, h, panel, select, show, table } from './dom.js';
import { mayTask, now, remember, seconds, stamp, tick } from './live.js';
import { followOrder } from './order.js';
import * as outbox from './outbox.js';
import { badge, degrees, place, satelliteLink, sentence, spaced, time } from './words.js';

const firstReach = { rows: 40, spanS: 12 * 3600, words: 'in the next 12 hours' };
const wholeReach = { spanS: 366 * 86400, words: 'as far as orders reach' }; // the node stops at its horizon
const soonestS = 300; // nothing sooner leaves time for a cutoff and a pass
const availabilities = { own: 'our quota', borrow: 'would borrow', none: 'can’t be had' };
const lacks = {
  no_time: 'no seconds', no_energy: 'no energy', no_storage: 'no storage', no_pass: 'no pass in time',
  behind_lane: 'behind the lane', lane_full: 'lane is full', no_key: 'no key', not_visible: 'too brief', revoked: 'revoked', uncleared: 'not cleared',
};

// openDesk returns the function that picks a place. It tells scene what to mark.
export function openDesk(root, parameters, scene, signal) {
  const number = (name, label, value, min, max, step) => field(label, h('input', { name, type: 'number', required: true, value, min, max, step }));
  const optional = (name, label, placeholder) => field(label, h('input', { name, type: 'number', min: 0, max: 2e9, placeholder }));
  const angle = (name, label, placeholder, min, max) => field(label, h('input', { name, type: 'number', min, max, step: 'any', placeholder }));
  const request = form('request', values => pick([+values.lon, +values.lat]),
    number('lat', 'Latitude', parameters.lat, -90, 90, 'any'), number('lon', 'Longitude', parameters.lon, -180, 180, 'any'),
    field('Acknowledge', select({ name: 'acknowledge' }, [['now', 'now'], ['in_turn', 'in turn']])),
    number('duration_s', 'Seconds', 4, 1, 3600), optional('energy_j', 'Energy, J', '200 a second'), optional('storage_mb', 'Storage, MB', '100 a second'),
    field('Sensor', select({ name: 'sensor' }, [['', 'any'], ['optical', 'optical'], ['radar', 'radar']])),
    angle('min_sun_deg', 'Least sun, °', 10, 0, 90), angle('max_off_nadir_deg', 'Widest angle, °', 45, 1, 45),
    field('Prefer', select({ name: 'prefer' }, [['', 'earliest'], ['best_angle', 'best angle']])),
    field('Note', h('input', { name: 'note', maxlength: 128, autocomplete: 'off' })),
    field('If short', select({ name: 'if_short' }, [['refuse', 'refuse'], ['queue', 'queue']])), h('button', 'Search'));
  const found = h('div.scroll', { id: 'opportunities' }), where = h('span.readout'), detail = h('section.panel.order', { hidden: true });
  const unanswered = h('div.outbox', { role: 'status' });
  tick(signal, 100, () => show(unanswered, outbox.describe()));
  root.append(panel('desk', 'Task a place', [request, unanswered]), detail, panel('found', 'Opportunities', found, where));

  let from, searchedFor, id = parameters.order, reach = firstReach;
  const inputs = request.elements;
  const needs = () => Object.fromEntries(['duration_s', 'energy_j', 'storage_mb', 'sensor', 'min_sun_deg', 'max_off_nadir_deg', 'prefer']
    .map(name => inputs[name]).filter(({ value }) => value).map(({ name, type, value }) => [name, type === 'number' ? +value : value]));
  // Each row offers what it was found for, so none may outlast a change of this.
  const question = () => JSON.stringify([scene.target, needs(), request.checkValidity()]);
  const keep = () => remember('map', { lon: scene.target?.[0], lat: scene.target?.[1], order: id });
  const watch = followOrder(detail, signal, order => {
    [id, scene.followed] = [order?.id, order?.satellite];
    keep();
  });

  const search = poll(signal, 3000, async () => {
    const before = question();
    try {
      await find(() => before === question());
    } catch (problem) {
      if (before === question()) show(found, h('p.wrong', { role: 'alert' }, sentence(problem.message)));
      if (!problem.final) throw problem;
    }
  });

  async function find(isWanted) {
    const { target } = scene;
    if (!target || !request.checkValidity()) return;
    // Rows must not slide from under a hand that is about to order.
    if (!from || !found.matches(':hover, :focus-within')) from = now() + soonestS;
    const wanted = { lon: target[0], lat: target[1], from: stamp(from), to: stamp(from + reach.spanS), ...needs() }, asked = reach;
    const opportunities = await first('opportunities', { ...wanted, limit: asked.rows + 1 });
    const briefer = opportunities.length || wanted.duration_s === 1 ? [] : await list('opportunities', { ...wanted, duration_s: 1, limit: 1000 });
    if (!isWanted()) return;
    const isFirst = !found.querySelector('table'), hasMore = opportunities.length > asked.rows;
    const longestS = briefer.reduce((most, o) => Math.max(most, seconds(o.end) - seconds(o.start)), 0);
    const none = longestS ? `Imagers see this place for at most ${longestS} s at a time ${asked.words}. Ask for fewer seconds.`
      : `No imager sees this place ${asked.words}.${wanted.sensor === 'optical' ? ' An optical one needs the sun, and radar doesn’t.' : ''}`;
    show(found, table(['Starts', 'Satellite', '#Best angle', 'Availability', ''], opportunities.slice(0, asked.rows).map(o => row(o, target)), none),
      h('p.empty.more', hasMore ? `These are the first ${asked.rows}. ` : opportunities.length > 0 && `There are no more ${asked.words}. `,
        (hasMore || asked === firstReach) && h('button', { onclick: lookFurther }, 'Look further')));
    // The soonest are often out of reach. Start just above the first that isn't.
    if (isFirst) found.querySelector('tr.own, tr.borrow')?.previousElementSibling?.scrollIntoView({ container: 'nearest' });
  }

  function lookFurther() {
    reach = { ...wholeReach, rows: reach.rows + firstReach.rows };
    search();
  }

  function row(o, target) {
    if (o.silent) o = { ...o, availability: 'none', reason: 'silent' };
    const lack = lacks[o.reason] ?? spaced(o.reason ?? '');
    return h('tr', { 'data-key': `${o.satellite} ${o.end}`, class: o.availability },
      h('td.time', time(o.start)), h('td', satelliteLink(o.satellite), o.sensor && h('small', o.sensor)),
      h('td.number', { title: `Off nadir at ${time(o.best)}` }, degrees(o.view.off_nadir_deg), h('small', `sun ${Math.round(o.view.sun_elevation_deg)}°`)),
      h('td', badge(o.availability, o.availability === 'none' && lack ? lack : availabilities[o.availability])),
      h('td.number', mayTask() && h('button', {
        onclick: () => order(o, target), 'aria-label': `Order at ${time(o.start)}, ${availabilities[o.availability]}`,
      }, o.availability === 'none' ? 'Try' : 'Order')));
  }

  async function order(o, target) {
    if (!request.reportValidity()) return;
    watch(null);
    const answer = await outbox.send({
      satellite: o.satellite, target, not_before: o.start, not_after: o.end, ...needs(),
      acknowledge: inputs.acknowledge.value, if_short: inputs.if_short.value, note: inputs.note.value,
    });
    if (answer) watch(answer.id);
    search();
  }

  function pick(point) {
    scene.target = point;
    [inputs.lon.value, inputs.lat.value] = scene.target;
    [from, reach] = [null, firstReach];
    show(where, place(scene.target));
    keep();
    searchAnew();
  }

  function searchAnew() {
    const wrong = request.querySelector(':invalid');
    searchedFor = question();
    show(found, wrong ? h('p.wrong', `${wrong.closest('label').textContent}: ${wrong.validationMessage}`) : h('p.empty', 'Searching…'));
    search();
  }

  request.addEventListener('change', () => {
    const typed = [+inputs.lon.value, +inputs.lat.value];
    if (request.checkValidity() && `${typed}` !== `${scene.target}`) pick(typed);
    else if (scene.target && question() !== searchedFor) searchAnew();
  });
  show(found, h('p.empty', 'Click the map, or give a place above, to see when it can be imaged and on whose quota.'));
  if (request.checkValidity()) pick([+parameters.lon, +parameters.lat]);
  watch(id);
  return pick;
}
