// Campaigns: an area, or a place again and again, and how much of it is covered.

import { list, poll } from './api.js';
import { coverageBar, followCampaign } from './campaign.js';
import { openComposer } from './composer.js';
import { h, legend, panel, show, table } from './dom.js';
import * as ol from './generated/ol.js';
import { mayTask, remember } from './live.js';
import { outline, pointsOf } from './map/area.js';
import { Atlas } from './map/atlas.js';
import { showFleet } from './map/fleet.js';
import { fill, stroke } from './map/ground.js';
import { badge, count, incompleteNote, noAnswer, plural } from './words.js';

export const title = 'Campaigns';

const mostListed = 100;

// Missing scenes are dashed, since not everyone tells red from green.
const sceneStyles = {
  covered: new ol.Style({ fill: fill('#5fdc9b7a'), stroke: stroke('#5fdc9bb0') }),
  planned: new ol.Style({ fill: fill('#7cc4ff44'), stroke: stroke('#7cc4ffb0') }),
  pending: new ol.Style({ stroke: stroke('#dbe5ef60') }),
  missing: new ol.Style({ fill: fill('#ff6b6b30'), stroke: stroke('#ff6b6b', 1.5, [3, 3]) }),
};
const chosenScene = new ol.Style({ stroke: stroke('#ffffff', 2.5), zIndex: 1 });

export function open(root, parameters, signal) {
  const atlas = new Atlas(), rows = h('div.scroll', h('p.empty', noAnswer)), detail = h('section.panel.order.campaign', { hidden: true }), side = h('aside', { 'aria-label': 'The desk' });
  const key = legend({}, { covered: 'covered', planned: 'planned', pending: 'not ordered yet', missing: 'missing' });
  side.append(detail, panel('all', 'Campaigns', rows, mayTask() && h('button.end', { onclick: () => choose(null) }, 'New campaign')));
  root.append(side, panel('world', 'Coverage', [atlas.element, h('footer', key, atlas.readout)], atlas.views));
  atlas.open(signal);
  showFleet(atlas, signal);

  let chosen = null, scenes = [], scene, area;
  const drawScenes = atlas.layer(3, projection => [
    ...[...Map.groupBy(scenes, ({ properties }) => properties.status ?? 'pending')]
      .map(([status, some]) => [projection.areas(some.map(({ geometry }) => geometry.coordinates)), sceneStyles[status]]),
    scene && [projection.areas([scene.geometry.coordinates]), chosenScene],
  ], { seldom: true });
  const drawArea = atlas.layer(4, projection => area ? outline(projection, area) : []);
  const showScenes = (features, marked) => {
    [scenes, scene] = [features, marked];
    drawScenes();
  };

  const composer = mayTask() && openComposer(side, atlas, signal, { showScenes, onSent: choose });
  const followed = followCampaign(detail, signal, {
    showScenes,
    onClose: () => choose(null),
    onFirstSight({ geometry }) {
      area = geometry;
      atlas.goTo(pointsOf(geometry));
    },
  });
  atlas.onpick = (point, event) => chosen ? followed.pick(point) : composer && composer.pick(point, event);

  function choose(id) {
    [chosen, area] = [id, null];
    showScenes([]);
    drawArea();
    if (composer) composer.reset(!id);
    followed.watch(id);
    remember('campaigns', { campaign: id });
    hurry();
  }

  let isFirst = true;
  const hurry = poll(signal, 2000, async () => {
    let last;
    const campaigns = await list('campaigns', { limit: mostListed }, { most: mostListed, onPage: page => { last = { ...last, next: null, ...page }; } });
    if (isFirst && !composer && !chosen && campaigns.length) choose(campaigns[0].id);
    isFirst = false;
    show(rows, incompleteNote(last.incomplete), table(['Campaign', 'State', 'Coverage', '#Covered'], campaigns.map(c =>
      h('tr', { 'data-key': c.id, class: c.id === chosen && 'chosen' },
        h('td.id', h('button.link', { onclick: () => choose(c.id), title: c.note ?? c.id }, c.id)), h('td', badge(c.state)), h('td', coverageBar(c)),
        h('td.number', count(c.coverage.covered), h('span.dim', ` / ${count(c.scenes * c.rounds)}`)))), 'No campaign yet.'),
      last.next && h('p.empty', `These are the newest ${plural(campaigns.length, 'campaign')}.`));
  });

  choose(parameters.campaign);
  if (composer && !chosen) composer.resume();
  if (composer && Math.abs(parameters.lon) <= 180 && Math.abs(parameters.lat) <= 90) composer.repeat([+parameters.lon, +parameters.lat]);
}
