// Who owes whom: each nation's share, use and net loans over a span, down to the deeds.

import { get, getSlowly, poll, refusal } from './api.js';
import { field, form, h, panel, show, table, timeField, timeOf } from './dom.js';
import { remember } from './live.js';
import { satelliteChoice } from './orders.js';
import { badge, count, incompleteNote, energy, explain, length, meter, nationName, nationTag, noAnswer, plural, satelliteLink, storage, tint, together } from './words.js';

export const title = 'Balance';

const pageSize = 100;
const units = [['seconds', 'Time', length], ['energy_j', 'Energy', energy], ['storage_mb', 'Storage', storage]];
const hour = text => `${text.slice(5, 10)} ${text.slice(11, 16)}`;
const signed = (amount, write, plus = '') => amount ? (amount < 0 ? '−' : plus) + write(Math.abs(amount)) : '·';

export function open(root, parameters, signal) {
  const filters = form('tools', () => change(),
    timeField('From', 'from'), timeField('Until', 'to'), field('Satellite', satelliteChoice(parameters.satellite, ['', 'all'])), h('button', 'Refresh'));
  const { from, to, satellite } = filters.elements;
  [from.value, to.value] = [parameters.from ?? '', parameters.to ?? ''];
  const [accounts, debts, deeds] = [1, 2, 3].map(() => h('div.scroll'));
  const covered = h('span.readout'), gaps = h('p.gaps.hot', { role: 'status' }), paging = h('div.tools.end');
  root.append(panel('accounts', 'Share and use', [accounts, gaps], filters, covered), panel('debts', 'Who owes whom', debts), panel('deeds', 'Deeds', deeds, paging));

  let balance, between = parameters.between, cursor;
  const keep = () => remember('balance', { from: from.value, to: to.value, satellite: satellite.value, between });

  // A sum reads every order of its span, so it is repeated seldom.
  const sumAgain = poll(signal, 30000, async () => {
    const wanted = () => ({ from: timeOf(from), to: timeOf(to), satellite: satellite.value }), asked = wanted();
    const fresh = await getSlowly('balance', asked).catch(refusal);
    if (JSON.stringify(asked) !== JSON.stringify(wanted())) return;
    balance = fresh instanceof Error ? null : fresh;
    draw(!balance && h('p.empty.wrong', explain(fresh)));
    listAgain();
  });
  const listAgain = poll(signal, 30000, async () => {
    if (!balance) return;
    const wanted = () => balance && { from: balance.from, to: balance.to, satellite: balance.satellite, between, cursor, limit: pageSize }, asked = wanted();
    const page = await get('deeds', asked);
    if (JSON.stringify(asked) !== JSON.stringify(wanted())) return;
    show(deeds, incompleteNote(page.incomplete), deedTable(page));
    show(paging, between && h('button', { 'data-key': 'all', onclick: () => turnTo() }, 'All nations'),
      h('button', { disabled: !cursor, onclick: () => turnTo(between) }, 'First'),
      h('button', { disabled: !page.next, 'data-repeats': true, onclick: () => turnTo(between, page.next) }, 'Later'));
  });

  function draw(instead = h('p.empty', noAnswer)) {
    show(accounts, balance ? accountTable(balance.nations) : instead);
    show(covered, balance && `${hour(balance.from)} until ${hour(balance.to)}`);
    show(gaps, balance && describeGaps(balance));
    show(debts, balance && debtTable(balance.debts, between, turnTo));
    if (!balance) for (const part of [deeds, paging]) show(part);
  }
  function turnTo(pair, place) {
    [between, cursor] = [pair, place];
    keep();
    draw();
    show(deeds, h('p.empty', noAnswer));
    listAgain();
  }
  function change() {
    [balance, cursor] = [null, null];
    keep();
    draw();
    sumAgain();
  }
  draw();
  filters.addEventListener('change', change);
}

const accountTable = accounts => table(['Nation', ...units.flatMap(([, name]) => [`#${name} share`, '#Used', '', '#Net borrowed'])],
  accounts.map(({ nation, share, used, borrowed, lent, net, gifts, unheard }) => h('tr', { style: tint(nation) },
    h('td', nationTag(nation), unheard && badge('lost', 'unheard')),
    units.map(([unit, , write]) => [
      h('td.number.dim', write(share[unit])), h('td.number', write(used[unit])),
      h('td', meter(used[unit], share[unit], { title: `${(100 * used[unit] / share[unit] || 0).toFixed(1)}% of its share` })),
      h('td.number', { title: `borrowed ${write(borrowed[unit])}, lent ${write(lent[unit])}, gifts ${signed(gifts[unit], write, '+')}` }, signed(net[unit], write, '+')),
    ]))), '');

const debtTable = (debts, chosen, choose) => table(['Nation', 'Owes', ...units.map(([, name]) => `#${name}`), ''], debts.map(debt => {
  const pair = [debt.debtor, debt.creditor].sort((a, b) => a - b).join();
  return h('tr', { 'data-key': pair, class: pair === chosen && 'chosen' }, h('td', nationTag(debt.debtor)), h('td', nationTag(debt.creditor)),
    units.map(([unit, , write]) => h('td.number', signed(debt[unit], write))),
    h('td.number', h('button', { onclick: () => choose(pair) }, plural(debt.deeds, 'deed'))));
}), 'No loan is out for these hours.');

const deedTable = page => table(['From', '#No.', 'To', 'Satellite', 'Hour', ...units.map(([, name]) => `#${name}`)], page.items.map(deed => h('tr',
  h('td', nationTag(deed.giver)), h('td.number.dim', count(deed.number)),
  h('td', nationTag(deed.receiver), deed.in_transit && badge('borrow', deed.pending ? 'pending' : 'in transit')),
  h('td', satelliteLink(deed.satellite)), h('td.time', hour(deed.hour)),
  units.map(([unit, , write]) => h('td.number', signed(deed[unit], write))))), page.next ? 'None so far. There may be later ones.' : 'None.');

function describeGaps({ kept_from: keptFrom, added_satellites: added, nations, incomplete }) {
  const unheard = nations.filter(account => account.unheard).map(({ nation }) => nationName(nation));
  return [
    incomplete && `The sums may be incomplete: ${incomplete}.`,
    keptFrom && 'Earlier hours are past the retention, and are left out.',
    added && `Shares count ${plural(added, 'added satellite')} for the whole span.`,
    ...nations.map(account => account.whole_from && `Some of ${nationName(account.nation)}’s records before ${hour(account.whole_from)} may be missing.`),
    unheard.length && `The newest orders and deeds of ${together(unheard)} may be missing.`,
  ].filter(Boolean).join(' ');
}
