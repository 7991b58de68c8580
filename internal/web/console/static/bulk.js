// Many orders at once: sending a file, and cancelling or exporting all that a filter matches.

import { getExport, list, pause, post, submit } from './api.js';
import { field, form, h, select, show } from './dom.js';
import { borrowingField, borrowingOf } from './imaging.js';
import { mayHurry, mayTask } from './live.js';
import { count, doubt, meter, plural, sentence, spaced } from './words.js';

const batchSize = 200;
const triesABatch = 10;
const problemsShown = 20;
const ways = { 'by policy': {}, 'in turn': { acknowledge: 'in_turn' }, 'urgent': { priority: 'urgent' } };

// openBulk fills root with the tools. filter returns what the list is narrowed to, and openStates are those that can be cancelled.
export function openBulk(root, filter, openStates) {
  const outcome = h('div.outcome', { role: 'status' });
  const file = h('input', { type: 'file', accept: '.csv,.tsv,.txt,.geojson,.json,.jsonl', hidden: true, onchange: () => act(sendFile) });
  const button = (id, label, onclick) => h('button', { id, type: 'button', onclick }, label);
  const tools = form('tools', () => {},
    mayTask() && [
      button('send-file', 'Order from a file…', () => file.click()), file, field('with the label', h('input', { name: 'file_label', size: 12 })),
      select({ name: 'way', 'aria-label': 'How the file’s orders join their lanes' }, Object.keys(ways).filter(way => way !== 'urgent' || mayHurry()).map(way => [way, way])),
      borrowingField(), field('ignoring the columns', h('input', { name: 'ignore', size: 12 })), button('cancel-all', 'Cancel all that match', () => act(cancelAll)),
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

  async function cancelAll() {
    let incomplete;
    const wanted = filter(), onPage = page => incomplete ??= page.incomplete;
    const found = await list('orders', { ...wanted, state: wanted.state || openStates.join(), limit: 10000 }, { onPage });
    // The queued go first, or they would be granted what the others free.
    const ids = openStates.flatMap(open => found.filter(({ state }) => state === open).map(({ id }) => id));
    if (!ids.length) return h('p', 'No open order matches.', doubt(incomplete));
    return confirm(`Cancel ${plural(ids.length, 'open order')}?`) && [await inBatches(ids, some => post('cancellations', { ids: some })), doubt(incomplete)];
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
    return doubt(incomplete);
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
