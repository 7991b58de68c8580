// One campaign: what is covered, planned and missing, scene by scene.

import { get, poll, post, refusal } from './api.js';
import { fact, field, h, select, show } from './dom.js';
import { getDistance } from './generated/ol.js';
import { address, mayTask, seconds, stamp } from './live.js';
import { range } from './map/sphere.js';
import { orderLink } from './order.js';
import { badge, cost, count, explain, failure, length, limits, noAnswer, place, plural, satelliteLink, spaced, stillFailing, time } from './words.js';

const statuses = { covered: 'Covered', planned: 'Planned', pending: 'Not ordered', missing: 'Missing' };
const meanings = {
  active: 'Saved. It orders each scene until one runs, or time is up.',
  cancelling: 'It orders nothing more. Scenes that were already sealed may still be taken.',
  complete: 'Every scene has its satellite’s signed receipt.',
  incomplete: 'Its time is over, and some scenes are missing.',
  cancelled: 'It orders nothing more.',
};

const rhythm = ({ every_s }) => every_s ? `every ${every_s % 3600 ? length(every_s) : `${every_s / 3600} h`}` : 'once';

export const coverageBar = ({ coverage }) => h('span.coverage', { role: 'img', 'aria-label': Object.keys(statuses).map(status => `${coverage[status]} ${status}`).join(', ') },
  Object.keys(statuses).map(status => h('i', { class: status, style: { 'flex-grow': coverage[status] } })));

// followCampaign keeps root showing the campaign that watch names. pick chooses its scene at a point.
export function followCampaign(root, signal, { showScenes, onFirstSight, onClose }) {
  let id, campaign, complaint, failed, round, scenes = [], sceneNumber, fetchedFor;
  const path = () => `campaigns/${encodeURIComponent(id)}`;
  const scene = () => scenes.find(({ properties }) => properties.scene === sceneNumber);

  const hurry = poll(signal, 1000, async () => {
    const wanted = id, failedBefore = failed;
    if (!wanted) return;
    const fresh = await get(path()).catch(refusal);
    if (wanted !== id || signal.aborted) return;
    const isFirst = !campaign;
    [campaign, complaint] = fresh instanceof Error ? [null, explain(fresh)] : [fresh, null];
    if (campaign && isFirst) onFirstSight(campaign);
    if (campaign && failed?.id === id && campaign.state !== 'active') failed = null;
    if (campaign && failed?.id === id && failed === failedBefore) failed.why = stillFailing(failed.problem, 'the cancellation');
    draw();
    if (!campaign) return;

    // The scenes may run to megabytes. Fetch them when the counts move, and now and then for their tries and reasons.
    const state = JSON.stringify([round ?? campaign.round, campaign.coverage, campaign.state === 'active' && Math.floor(Date.now() / 15000)]);
    if (state === fetchedFor) return;
    const asked = round, { features } = await get(`${path()}/scenes`, { round });
    if (wanted !== id || asked !== round || signal.aborted) return;
    [scenes, fetchedFor] = [features, state];
    showScenes(scenes, scene());
    draw();
  });

  // A failure is shown until the campaign has stopped all the same.
  async function cancel() {
    if (!confirm(`Cancel campaign ${id}, and its orders that have not run?`)) return;
    const about = id;
    failed = await post(`${path()}/cancel`).then(() => null, problem => ({ id: about, problem, why: `Campaign ${about}: ${failure(problem)}` }));
    draw();
    hurry();
  }

  const turn = ({ target }) => {
    round = target.value === '' ? null : +target.value;
    [scenes, fetchedFor] = [[], null];
    showScenes(scenes);
    draw();
    hurry();
  };

  function controls() {
    const { rounds, not_before, every_s } = campaign;
    const roundName = i => `${i + 1}, from ${time(stamp(seconds(not_before) + i * every_s)).slice(0, -3)}`;
    return h('div.fields',
      rounds > 1 && field('Round on the map', select({ name: 'round', onchange: turn },
        [['', `the present one, ${campaign.round + 1} of ${rounds}`], ...range(0, rounds - 1, 1).map(i => [i, roundName(i)])], round), 'double'));
  }

  function draw() {
    root.hidden = !id;
    show(root,
      h('header', h('h2', 'Campaign'), h('span.readout.id', id),
        campaign?.state === 'active' && mayTask() && h('button', { id: 'cancel', 'data-key': id, onclick: cancel }, 'Cancel campaign'),
        h('button', { onclick: onClose, 'aria-label': 'Close' }, '×')),
      h('div.scroll', [complaint, failed?.why].map(why => why && h('p.wrong', { role: 'alert' }, why)), !campaign && !complaint && h('p.dim', noAnswer),
        campaign && [describe(campaign), controls(), h('div.scene', scene() ? describeScene(scene().properties) : obstacles(scenes))]));
  }

  return {
    watch(next) {
      [id, campaign, complaint, failed, round, scenes, sceneNumber, fetchedFor] = [next, null, null, null, null, [], null, null];
      draw();
      hurry();
    },
    pick(point) {
      const away = ({ properties }) => getDistance(point, properties.center);
      sceneNumber = scenes.filter(one => away(one) < 750 * campaign.scene_km).sort((a, b) => away(a) - away(b))[0]?.properties.scene;
      showScenes(scenes, scene());
      draw();
    },
  };
}

const describe = c => [
  h('p.verdict', { role: 'status', 'data-state': c.state }, badge(c.state), meanings[c.state], c.reason === 'new_life' && ' The nation began a new life, which ends every campaign. Start it again.'),
  coverageBar(c),
  h('dl.figures', Object.entries(statuses).map(([status, name]) => h('div', { class: status }, h('dt', name), h('dd', count(c.coverage[status]))))),
  h('dl.facts',
    c.geometry.type === 'Point' ? fact('Place', place(c.geometry.coordinates)) : fact('Area', `${count(Math.round(c.area_km2))} km², in ${plural(c.scenes, 'scene')} of ${c.scene_km} km`),
    fact('When', `${rhythm(c)}, from ${time(c.not_before)} to ${time(c.not_after)}`),
    limits(c) && fact('Image', limits(c)),
    fact('Claimed', cost(c.cost)),
    fact('Sent by', c.by),
    c.note && fact('Note', h('bdi.note', c.note)),
    fact('Orders', h('a', { href: address('orders', { campaign: c.id }) }, 'List them'))),
];

const describeScene = ({ scene, center, status, order, tries, reason, satellite, start }) => h('dl.facts',
  fact(`Scene ${scene}`, badge(status), place(center)),
  start && fact('Window', `${time(start)}, on `, satelliteLink(satellite)),
  order && fact('Order', orderLink({ id: order }), tries > 1 && `, try ${tries}`),
  reason && fact('Why not', spaced(reason)));

function obstacles(scenes) {
  const reasons = Map.groupBy(scenes.filter(({ properties }) => properties.reason), ({ properties }) => properties.reason);
  return [
    [...reasons].map(([reason, some]) => h('p', badge('overdue', spaced(reason)), `stood in the way of ${plural(some.length, 'scene')} of this round.`)),
    h('p.dim', 'Click a scene for its order.'),
  ];
}
