// Composing a campaign: its area, its rhythm, and what it would cost.

import { poll, submit } from './api.js';
import { fact, field, form, h, keep, keepForm, numberField, panel, select, show, timeField, timeOf } from './dom.js';
import { borrowingOf, imagingOf, imagingOptions, priorityField } from './imaging.js';
import { now, seconds, stamp, tick } from './live.js';
import { AreaEditor, pointsOf, polygonsOf } from './map/area.js';
import { finder } from './map/finder.js';
import * as outbox from './outbox.js';
import { cost, count, explain, place, plain, plural } from './words.js';

const hourS = 3600, dayS = 86400;
const rhythms = [['', 'once'], ...[3, 6, 12].map(hours => [hours * hourS, `every ${hours} hours`]), [dayS, 'every day'], [3 * dayS, 'every 3 days'], [7 * dayS, 'every week']];
const spans = [[12 * hourS, '12 hours'], [dayS, 'a day'], [3 * dayS, '3 days'], [7 * dayS, 'a week'], [14 * dayS, '2 weeks'], [30 * dayS, '30 days']];

// openComposer has showScenes draw its preview, and tells onSent the id of a campaign that is saved.
export function openComposer(root, atlas, signal, { showScenes, onSent }) {
  const tools = h('div.tools'), hint = h('p.dim', { role: 'status' }), verdict = h('div.preview', { role: 'status' });
  const unanswered = h('div.outbox', { role: 'status' });
  tick(signal, 100, () => show(unanswered, outbox.describe()));
  const file = h('input', { type: 'file', accept: '.geojson,.json', hidden: true, onchange: readFile });
  const send = h('button.primary', { disabled: true, type: 'button', id: 'launch', onclick: launch }, 'Order');
  const request = form('request', () => change(), finder(goTo), tools, hint, file,
    h('div.fields',
      field('Repeat', select({ name: 'every_s' }, rhythms)), field('For', select({ name: 'span_s' }, spans, 3 * dayS)),
      field('Name', h('input', { name: 'name', placeholder: 'automatic', maxlength: 96, pattern: '[A-Za-z0-9][A-Za-z0-9_.:\\-]*', title: 'Letters, digits and - _ . :', autocomplete: 'off' })),
      timeField('From, UTC (blank: now)', 'not_before', 'double'), field('Note', h('input', { name: 'note', maxlength: 128, autocomplete: 'off' }))),
    imagingOptions(numberField('Scene, km', 'scene_km', { min: 1, max: 200, step: 'any', placeholder: 40 }), priorityField()),
    verdict, send, unanswered);
  const section = panel('composer', 'New campaign', h('div.scroll', request));
  section.querySelector('.scroll').tabIndex = -1;
  root.prepend(section);

  keepForm(request);
  const left = { ...history.state, name: request.elements.name.value }; // by a visit that Back returns to
  const inputs = request.elements, editor = new AreaEditor(atlas, change);
  let wanted = null; // what the preview is being fetched for
  let sent = null; // what was last sent: the same again must be the same campaign

  function body() {
    const notBefore = timeOf(inputs.not_before) ?? stamp(now());
    return {
      geometry: editor.geometry, not_before: notBefore, not_after: stamp(seconds(notBefore) + +inputs.span_s.value),
      every_s: +inputs.every_s.value || undefined, scene_km: +inputs.scene_km.value || undefined,
      note: inputs.note.value, priority: inputs.priority.value || undefined, ...imagingOf(request), ...borrowingOf(request),
    };
  }

  const preview = poll(signal, 1000, async () => {
    const asked = wanted;
    if (!asked) return;
    const answer = await submit('campaigns/preview', asked).catch(problem => problem);
    if (asked !== wanted) return;
    if (answer instanceof Error) show(verdict, h('p.wrong', explain(answer)));
    if (answer instanceof Error && !answer.final) throw answer;
    wanted = null;
    if (answer instanceof Error) return;
    show(verdict, describe(answer));
    showScenes(answer.footprints.features);
    send.disabled = false;
    show(send, `Order ${plural(answer.cost.orders, 'image')}`);
  });

  function change() {
    const { geometry, drawing } = editor;
    keep({ geometry });
    const button = (id, label, onclick) => h('button', { id, type: 'button', 'data-key': id, onclick }, label);
    show(tools, drawing ? [button('finish', 'Finish', () => editor.finish()), button('undo', 'Undo a corner', () => editor.undoCorner()), button('stop', 'Stop', () => editor.set(null))]
      : [button('draw', geometry ? 'Draw another area' : 'Draw an area', draw), button('open', 'Open GeoJSON…', () => file.click())]);
    show(hint, drawing ? 'Click each corner, then the first again. Or pan with the arrows, set corners with Enter, and finish with Shift+Enter.'
      : !geometry ? 'Draw an area, or click the map for one place.'
        : geometry.type === 'Point' ? `One place: ${place(geometry.coordinates)}.` : 'Drag a corner to move it.');
    [wanted, sent] = [geometry && request.checkValidity() ? body() : null, null];
    send.disabled = true;
    show(send, 'Order');
    show(verdict, wanted && h('p.dim', 'Working out the scenes…'));
    showScenes([]);
    preview();
  }

  async function launch() {
    if (!request.reportValidity()) return;
    const asked = sent ??= body(), id = inputs.name.value || undefined;
    const answer = await outbox.send('campaigns', { id, ...asked, note: inputs.note.value });
    if (answer && asked === sent && !signal.aborted) onSent(answer.id);
  }

  async function readFile() {
    const text = await file.files[0].text();
    file.value = '';
    editor.set(null);
    try {
      const { geometry } = await submit('campaigns/preview', { ...body(), geometry: JSON.parse(text) }); // which knows every form of GeoJSON
      editor.set(geometry);
      atlas.goTo(pointsOf(geometry));
    } catch (problem) {
      show(verdict, h('p.wrong', problem instanceof SyntaxError && 'That file is not GeoJSON. ', explain(problem)));
    }
  }

  function draw() {
    editor.start();
    atlas.element.focus();
  }

  // A search only moves the map once there is an area.
  function goTo(point) {
    atlas.goTo([point]);
    if (!editor.drawing) pick(point);
  }

  function pick(point, { shiftKey, type } = {}) {
    if (editor.drawing && type === 'keydown') shiftKey ? editor.finish() : editor.addCorner(point);
    else if (!editor.drawing && (!editor.geometry || editor.geometry.type === 'Point')) editor.set({ type: 'Point', coordinates: point });
  }

  // Words don't change the cost. A new preview would also take the button from under a click that ends the typing.
  request.addEventListener('change', ({ target }) => ['name', 'note', ''].includes(target.name) || change());
  atlas.element.addEventListener('keydown', ({ key }) => key === 'Escape' && editor.drawing && editor.set(null));

  return {
    pick,
    resume() {
      inputs.name.value = left.name;
      editor.set(left.geometry ?? null);
    },
    repeat(point) {
      [inputs.every_s.value, inputs.span_s.value] = [6 * hourS, 7 * dayS];
      goTo(point);
    },
    reset(isShown) {
      section.hidden = !isShown;
      inputs.name.value = '';
      editor.set(null);
    },
  };
}

const describe = ({ area_km2, scene_km, scenes, rounds, cost: amounts, share_percent, warnings = [] }) => [
  h('dl.facts', area_km2 > 0 && fact('Area', `${count(Math.round(area_km2))} km²`),
    fact('Scenes', `${count(scenes)} of ${scene_km} km`, rounds > 1 && `, in each of ${count(rounds)} rounds`), fact('Cost', cost(amounts)),
    fact('Share', `${share_percent < 0.1 ? 'under 0.1' : +share_percent.toFixed(1)}% of what our quota can image there`, rounds > 1 && ', in a round')),
  warnings.map(warning => h('p.hot', plain(warning))),
];
