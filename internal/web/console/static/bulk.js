// Many orders at once: sending a file, and cancelling or exporting all that a filter matches.

import { getExport, list, pause, post, submit } from './api.js';
import { field, form, h, select, show } from './dom.js';
import { borrowingField, borrowingOf } from './imaging.js';
import { mayHurry, mayTask } from './live.js';
import { count, incompleteNote, meter, plural, sentence, spaced, time, together } from './words.js';

const batchSize = 200;
const triesABatch = 10;
const problemsShown = 20, doomedShown = 8;
const ways = { 'by policy': {}, 'in turn': { acknowledge: 'in_turn' }, 'urgent': { priority: 'urgent' } };

// openBulk fills root with the tools. filter returns what the list is narrowed to, and openStates are those that can be cancelled.
export function openBulk(root, filter, openStates) {
  const outcome = h('div.outcome', { role: 'status' });
  const file = h('input', { type: 'file', accept: '.csv,.tsv,.txt,.geojson,.json,.jsonl', hidden: true, onchange: () => act(sendFile) });
  const button = (id, label, onclick) => h('button', { id, 'data-key': id, type: 'button', onclick }, label);
  const tools = form('tools', () => {},
    mayTask() && [
      button('send-file', 'Order from a file…', () => file.click()), file, field('with the label', h('input', { name: 'file_label', size: 12 })),
      select({ name: 'way', 'aria-label': 'How the file’s orders join their lanes' }, Object.keys(ways).filter(way => way !== 'urgent' || mayHurry()).map(way => [way, way])),
      borrowingField(), field('ignoring the columns', h('input', { name: 'ignore', size: 12 })), button('cancel-all', 'Cancel all that match…', () => act(findDoomed)),
    ],
    h('span.end'), button('csv', 'Export CSV', () => act(() => save('csv'))), button('geojson', 'Export GeoJSON', () => act(() => save('geojson'))));
  root.append(outcome, tools);

  // act does one job at a time, and shows what it returns.
  async function act(job) {
    tools.inert = true;
    show(outcome, h('p.dim', 'Working…'));
    show(outcome, await job().catch(problem => h('p.wrong', sentence(problem.message))));
    tools.inert = false;
  }

  async function sendFile() {
    const [chosen] = file.files, bytes = new Uint8Array(await chosen.arrayBuffer()), { file_label, way, ignore } = tools.elements;
    file.value = '';
    let text;
    try {
      text = new TextDecoder(bytes[0] === 0xff ? 'utf-16' : 'utf-8', { fatal: true }).decode(bytes);
    } catch {
      throw new Error('that file is not Unicode text; save it as UTF-8');
    }
    const { orders, problems, saved = [] } = await submit('order-files', { text, defaults: { label: file_label.value, ...ways[way.value], ...borrowingOf(tools) }, ignore: ignore.value.split(',') });
    if (problems.length) {
      return [h('p.wrong', `Nothing was ordered, because of ${plural(problems.length, 'bad row')}.`),
        problems.slice(0, problemsShown).map(({ where, detail }) => h('p', sentence(`${where}: ${detail}`)))];
    }
    const known = new Set(saved.filter(({ same }) => same).map(({ row }) => row)), fresh = orders.filter((_, row) => !known.has(row));
    const before = known.size > 0 && h('p', `${count(known.size)} of the ${plural(orders.length, 'row')} had been ordered before, and stay as they are.`);
    if (!fresh.length) return before;
    return confirm(`Send the ${plural(fresh.length, before ? 'new order' : 'order')} in ${chosen.name}?`) && [await inBatches(fresh, some => submit('batches', { orders: some })), before];
  }

  async function findDoomed() {
    let incomplete;
    const wanted = filter(), onPage = page => incomplete ??= page.incomplete;
    const found = await list('orders', { ...wanted, state: wanted.state || openStates.join(), limit: 10000 }, { onPage });
    // The queued go first, or they would be granted what the others free.
    const open = openStates.flatMap(word => found.filter(({ state, cancelling }) => state === word && !cancelling));
    return [open.length ? ask(open, Boolean(wanted.campaign), incomplete) : h('p', 'No open order matches.'), incompleteNote(incomplete)];
  }

  // A campaign never orders a cancelled scene again, so its orders are taken only if the desk says so.
  function ask(open, withScenes, incomplete) {
    const scenes = open.filter(({ campaign }) => campaign), doomed = withScenes ? open : open.filter(({ campaign }) => !campaign);
    const cancel = async () => [await inBatches(doomed.map(({ id }) => id), ids => post('cancellations', { ids })), incompleteNote(incomplete)];
    const states = [...Map.groupBy(doomed, ({ state }) => state)].map(([state, some]) => `${count(some.length)} ${spaced(state)}`);
    return h('div.doomed',
      doomed.length > 0 && h('p', `This would cancel ${together(states)}. `, doomed.some(({ state }) => ['sealed', 'on_board'].includes(state)) && 'One that is sealed or on board may still run.'),
      doomed.slice(0, doomedShown).map(o => h('p.dim', [o.id, o.window && time(o.window.start), o.priority, o.desk, o.label, o.note].filter(Boolean).join(' · '))),
      doomed.length > doomedShown && h('p.dim', `and ${count(doomed.length - doomedShown)} more`),
      scenes.length > 0 && h('p', `Campaigns have ${plural(scenes.length, 'order')} that ${withScenes ? 'would go, and whose scenes would be given up' : 'would stay'}.`),
      h('p.actions', doomed.length > 0 && button('cancel-these', `Cancel ${plural(doomed.length, 'order')}`, () => act(cancel)),
        scenes.length > 0 && !withScenes && button('with-scenes', 'Take the campaigns’ orders too', () => show(outcome, ask(open, true, incomplete), incompleteNote(incomplete))),
        button('keep-these', 'Keep them', () => show(outcome))));
  }

  async function inBatches(items, send) {
    const results = [];
    const tally = () => h('p', [...Map.groupBy(results, ({ order, problem }) => problem?.code ?? outcomeOf(order))]
      .map(([word, some]) => `${count(some.length)} ${spaced(word)}`).join(', '));
    try {
      for (let done = 0; done < items.length; done += batchSize) {
        show(outcome, meter(done, items.length), tally());
        results.push(...(await persist(() => send(items.slice(done, done + batchSize)))).results);
      }
    } catch (problem) {
      return [tally(), h('p.wrong', `${sentence(problem.message)} More than is counted here may have taken effect. It is safe to do it all again.`)];
    }
    return tally();
  }

  async function save(format) {
    const { blob, incomplete } = await getExport({ ...filter(), format }), href = URL.createObjectURL(blob);
    h('a', { href, download: `orders.${format}` }).click();
    URL.revokeObjectURL(href);
    return incompleteNote(incomplete);
  }
}

// The answer to a repeat may show an order that has moved on since it was accepted.
const outcomeOf = ({ state, cancelling }) => cancelling ? 'cancelling' : ['sealed', 'on_board'].includes(state) ? 'accepted' : state;

// A batch is safe to repeat. It needs that if the leader changes, or its loans take longer than one request may.
async function persist(send) {
  for (let tries = 1; ; tries++) {
    try {
      return await send();
    } catch (problem) {
      if (problem.final || problem.code === 'halted' || tries === triesABatch) throw problem;
      await pause(1000);
    }
  }
}
