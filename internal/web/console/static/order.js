// One order, as it stands and how it got there.

import { get, poll, post } from './api.js';
import { changeForm } from './change.js';
import { fact, h, show } from './dom.js';
import { address, mayHurry, mayTask, now, seconds } from './live.js';
import { describeTiming } from './order_timing.js';
import * as outbox from './outbox.js';
import { adviceOf, badge, degrees, energy, explain, failure, limits, place, plural, satelliteLink, spaced, stationName, stillFailing, storage, time, together, until } from './words.js';

export const endings = ['executed', 'expired', 'cancelled', 'refused'];
const stages = [['accepted', 'Granted'], ['sealed', 'Sealed'], ['on_board', 'On board'], ['executed', 'Executed']];
const meanings = {
  queued: 'Saved, without quota so far.',
  held: 'Saved, with its window. It is acknowledged in its turn.',
  accepted: 'Saved and acknowledged. It waits to be sealed for a pass.',
  sealed: 'In a signed segment for a pass. Only the satellite can end it now.',
  on_board: 'The satellite has it. The receipt comes down at the first pass after its window.',
  executed: 'The satellite’s signed receipt says that it ran.',
  cancelled: 'It did not run, and never will.',
};
const runs = { yes: 'yes', no: 'no, so it is safe to order again', partly: 'it started, and may not have finished', unknown: 'nobody knows' };

export const orderLink = order => h('a', { href: address('orders', { order: order.id }), title: order.id }, order.id);

// An order that expired for one of these reasons is not known not to have run.
export const mayHaveRun = order => ['no_record', 'cut_short'].includes(order.reason);

// No cancellation can reach a satellite once the window has opened.
const hasOpened = order => order.window && seconds(order.window.start) <= now();

export const stateOf = order => [
  badge(order.state), mayHaveRun(order) && badge('doubt', order.ran === 'partly' ? 'ran partly' : 'may have run'), order.state === 'executed' && order.reason && badge('doubt', spaced(order.reason)),
  order.retryable && badge('doubt', 'for now'), order.borrowed && badge('borrow', 'borrowed'), order.cancelling && !endings.includes(order.state) && badge('cancelling'), order.spoiled && badge('doubt', `spoiled: ${order.spoiled.replaceAll('_', ' ')}`), order.overdue && badge('overdue'),
  order.priority === 'urgent' && badge('doubt', 'urgent'),
  order.satellite_silent && badge('lost', 'satellite silent'),
  order.data?.state === 'down' && badge('own', 'data down'), order.data?.state === 'lost' && badge('lost', 'data lost'),
];

const asked = ['target', 'not_before', 'not_after', 'duration_s', 'energy_j', 'storage_mb', 'acknowledge', 'if_short', 'note', 'label',
  'sensor', 'min_sun_deg', 'max_off_nadir_deg', 'prefer', 'priority', 'replaces', 'max_borrowed_s'];

// requestOf spells out all that an order asked for.
const requestOf = order => ({
  ...Object.fromEntries(asked.map(name => [name, order[name]])),
  satellite: !order.target || order.on_satellite ? order.satellite : undefined, inherit: order.replaces && false,
});

// followOrder keeps root showing an order. It returns the function that says
// which, or none, with a complaint to show above it if there is one.
export function followOrder(root, signal, onChange) {
  let id, order, complaint, failed, timed;
  let changing; // the form, while it is open
  let sending; // a way out has been taken
  const [heading, facts, editor] = [h('header'), h('div'), h('div')];
  root.append(heading, h('div.scroll', editor, facts));

  const hurry = poll(signal, 1000, async () => {
    const wanted = id, failedBefore = failed;
    if (!wanted) return;
    try {
      const fresh = await get(`orders/${encodeURIComponent(wanted)}`);
      if (wanted !== id || signal.aborted) return;
      if (!order || failed?.isDone(fresh)) [complaint, failed] = [null, null];
      else if (failed && failed === failedBefore) complaint = stillFailing(failed.problem, failed.what);
      onChange(order = fresh);
    } catch (problem) {
      if (!problem.final) throw problem;
      if (wanted === id) complaint ??= explain(problem);
    }
    draw();
    if (order) fetchTiming(order);
  });

  // An attempt's timing doesn't change, so it is fetched once. It may take a second, which the order doesn't wait for.
  async function fetchTiming({ id, attempt }) {
    if (timed?.id === id && timed.attempt === attempt) return;
    const mine = timed = { id, attempt };
    mine.kept = await get(`orders/${encodeURIComponent(id)}/timing`).catch(problem => {
      if (!problem.final && timed === mine) timed = null;
      return { missing: problem.message };
    });
    if (!signal.aborted) draw();
  }

  // A write's failure is shown until the order passes isDone.
  async function write(what, path, body, isDone) {
    const about = id, problem = await post(path, body).then(() => null, problem => problem);
    complaint = problem && `${about === id ? '' : `Order ${about}: `}${failure(problem)}`;
    failed = problem && about === id ? { what, problem, isDone } : null;
    draw();
    hurry();
  }

  function cancel() {
    if (confirm(`Cancel order ${id}?`)) write('the cancellation', `orders/${encodeURIComponent(id)}/cancel`, {}, now => now.cancelling || endings.includes(now.state));
  }

  function tryAgain() {
    const { attempt = 0 } = order;
    write('the new try', 'orders', { ...requestOf(order), id, attempt: attempt + 1 }, now => now.attempt > attempt);
  }

  async function take({ priority = order.priority, not_after = order.not_after, hold = [] }) {
    const about = id, held = hold.map(old => ({ replaces: [old], acknowledge: 'in_turn' }));
    if (held.length && !confirm(`Replace ${together(hold)} with ${plural(hold.length, 'order')} that join the lane in turn? Their windows may move.`)) return;
    sending = true;
    const answer = await outbox.send('batches', { orders: [...held, { ...requestOf(order), priority, not_after }] });
    const { order: saved } = answer?.results?.at(-1) ?? { order: answer };
    const stuck = answer?.results?.find(result => result.problem)?.problem;
    if (about === id && (saved || stuck)) watch(saved?.id ?? id, stuck && explain({ message: stuck.detail }));
    draw();
  }

  const waysOut = () => mayTask() && !order.all_or_nothing && h('p.actions.ways', order.ways_out?.filter(way => !way.priority || mayHurry()).map(way =>
    h('button', { 'data-key': `${id} ${Object.keys(way)}`, onclick: () => take(way) },
      `${way.priority ? 'Order as urgent' : way.hold ? 'Open the lane, and order' : 'Order'} for ${time(way.start)}`)));

  function change() {
    const about = id;
    changing = !changing && changeForm(order, answer => answer ? about === id && watch(answer.id) : draw());
    draw();
  }

  function draw() {
    const isOpen = order && mayTask() && !endings.includes(order.state) && !order.cancelling && !hasOpened(order);
    root.hidden = !id && !complaint;
    show(heading, h('h2', 'Order'), h('span.readout.id', id),
      isOpen && [h('button', { 'data-key': id, onclick: cancel }, 'Cancel order'), h('button.edit', { 'data-key': `change ${id}`, onclick: change }, 'Change')],
      order?.retryable && !order.all_or_nothing && mayTask() && h('button.again', { 'data-key': `again ${id}`, onclick: tryAgain }, 'Try again'),
      h('button', { onclick: () => watch(null), 'aria-label': 'Close' }, '×'));
    if (editor.firstChild !== changing) editor.replaceChildren(...changing ? [changing] : []); // show would lose what is typed
    show(facts, (changing || sending) && outbox.describe(), complaint && h('p.wrong', { role: 'alert' }, complaint), order && describe(order, order.ways_out && waysOut()),
      order && timed?.id === id && timed.kept && describeTiming(timed.kept));
  }

  function watch(next, why) {
    [id, order, complaint, failed, changing, sending] = [next, null, why, null, null, false];
    if (!next) onChange(null);
    draw();
    hurry();
  }
  return watch;
}

function whereabouts({ state, expected, came, partial, why }) {
  const through = ({ at, station }) => `${time(at)}, through ${stationName(station)}`;
  const due = expected ? `expected by ${through(expected)}` : 'no contact is planned for it yet';
  const words = came ? `came down at ${through(came)}` : { expected: due, on_board: `on board, ${due}` }[state] ?? `${state}. ${why}`;
  return [words, partial && ' (perhaps only in part)'];
}

function describe(order, actions) {
  const history = order.history ?? [];
  const reached = stages.findLastIndex(([stage]) => history.some(({ state }) => (state === 'held' ? 'accepted' : state) === stage));
  return [
    h('p.verdict', { role: 'status', 'data-state': order.state }, stateOf(order), adviceOf(order) ?? meanings[order.state],
      order.satellite_silent && ' Its satellite has stopped answering, so it runs only if that comes back in time.'), actions,
    order.window && h('ol.stages', stages.map(([, name], i) => h('li', { class: i <= reached && 'reached' }, name)),
      order.storage_mb > 0 && h('li', { class: order.data?.state === 'down' && 'reached' }, 'Data down')),
    h('dl.facts',
      order.window ? fact('Window', `${time(order.window.start)} for ${order.duration_s} s, ${until(order.window.start)}`)
        : fact('Asked for', `${order.duration_s} s, from ${order.not_before ? time(order.not_before) : 'now'}`, order.not_after && ` to ${time(order.not_after)}`),
      order.ran && order.window && fact('Ran', runs[order.ran], order.started && `, starting between ${time(order.started.earliest)} and ${time(order.started.latest)}`),
      order.data && fact('Data', whereabouts(order.data)),
      order.attempt && fact('Tried again', plural(order.attempt, 'time')),
      fact('Satellite', satelliteLink(order.satellite), order.lane_number > 0 && `, number ${order.lane_number} in the lane`),
      order.campaign && fact('Campaign', h('a', { href: address('campaigns', { campaign: order.campaign }) }, order.campaign)),
      order.closes_lane_until && fact('Lane', `closed to routine orders until ${time(order.closes_lane_until)}`),
      order.went_ahead_of && fact('Ahead of', `${plural(order.went_ahead_of, 'order')}, with no window changed`),
      order.delayed_by && fact('Delayed', 'by ', orderLink({ id: order.delayed_by.order }), `. An urgent order could have started at ${time(order.delayed_by.could_start)}`),
      order.passed && fact('Passed by', orderLink({ id: order.passed.by })),
      order.replaces && fact(order.window ? 'Replaces' : 'Would replace', order.replaces.map(id => [orderLink({ id }), ' '])),
      order.replaced_by && fact('Replaced by', orderLink({ id: order.replaced_by })),
      order.target && fact('Target', place(order.target)),
      order.view && fact('View', `${degrees(order.view.off_nadir_deg)} off nadir, with the sun at ${degrees(order.view.sun_elevation_deg)}`),
      limits(order) && fact('Limits', limits(order)),
      fact('Needs', `${energy(order.energy_j)}, ${storage(order.storage_mb)}`, order.slew_s && `, ${order.slew_s} s to slew`),
      order.window && fact('Fencing', `mandate ${order.mandate}, epoch ${order.epochs?.map(stretch => stretch.epoch).join(', ') ?? 0}`),
      fact('Sent by', order.desk),
      order.label && fact('Label', h('bdi', order.label)),
      order.note && fact('Note', h('bdi.note', order.note))),
    h('ol.history', history.map(event => h('li', h('time', time(event.at)), h('b', spaced(event.state)),
      h('span', `by ${event.by}`, event.pass && `, pass over ${stationName(event.pass.station)}`, event.why !== order.advice && event.why && `. ${adviceOf({ ...order, advice: event.why })}`)))),
  ];
}
