// The Accord: who is reachable and how fresh, who has lent what, mandates and votes.

import { castVote, first, get, list, poll } from './api.js';
import { field, form, h, panel, select, show, svg, table } from './dom.js';
import { countReachable, isStale, linkTo, live, mayAdminister, nations, partner, tick } from './live.js';
import { badge, count, incompleteNote, energy, failure, length, nationName, nationTag, plural, purpose, satelliteName, sentence, storage, time, tint, together } from './words.js';

export const title = 'Accord';

export function open(root, _, signal) {
  const [partners, lending, votes, trail] = [1, 2, 3, 4].map(() => h('div.scroll'));
  const group = h('span.readout'), lent = h('span.readout'), complaint = h('p.wrong', { role: 'alert' });
  let mandates = [], versions;

  const hurry = poll(signal, 2000, async () => {
    const [motions, acts, fresh] = await Promise.all([list('motions'), first('audit', { limit: 30 }), list('mandates')]);
    mandates = fresh;
    show(votes, motionList(motions, motion => cast(`motions/${motion.id}/votes`, {}, `Vote to ${purpose(motion)}?`)));
    show(trail, trailTable(acts));
  });
  poll(signal, 3000, async () => {
    const { loans, partial, incomplete } = await get('loans');
    const sum = name => count(loans.reduce((total, loan) => total + loan[name], 0));
    show(lending, incompleteNote(incomplete), loanTable(netOf(loans)));
    show(lent, `${partial ? 'the first ' : ''}${sum('deeds')} deeds for this hour and later, ${sum('in_transit')} in transit`);
  });

  poll(signal, 5000, async () => { versions = await get('upgrade'); });

  async function cast(path, body, question) {
    if (!confirm(`${question} A vote can’t be taken back.`)) return;
    show(complaint, await castVote(path, body, live.status.nation).then(() => '', failure));
    hurry();
  }
  const proposal = mayAdminister() && form('tools', ({ kind, nation, reason }) =>
    cast('motions', { kind, nation: +nation, reason }, kind === 'revoke' ? `Vote to revoke ${nationName(+nation)}’s mandate on every satellite?`
      : `Vote to grant ${nationName(+nation)} its next mandate, with its present key? If that key was stolen, use “boreal motion grant” with a new one.`),
  field('Motion', select({ name: 'kind' }, [['revoke', 'revoke'], ['grant', 'grant next']])),
  field('for', select({ name: 'nation', required: true }, [['', 'nation…'], ...nations().map(n => [n, nationName(n)])])),
  h('input', { name: 'reason', placeholder: 'Reason', 'aria-label': 'Reason', maxlength: 128, autocomplete: 'off' }), h('button', 'Propose'));

  root.append(panel('partners', 'Nations', partners, group), panel('votes', 'Motions', [votes, complaint, proposal]),
    panel('lending', 'Who has lent what, less what came back', lending, lent), panel('trail', 'Audit trail', trail));
  tick(signal, 500, () => {
    const { replica, replicas, leader, term } = live.status.raft;
    show(group, `seen from replica ${replica} of ${replicas}; ${leader < 0 ? 'no leader' : `replica ${leader} leads`} in term ${term}; ${plural(live.status.asks_sent, 'ask')} sent by this replica`);
    show(partners, nationTable(mandates), h('dl.facts', h('dt', 'Our copy'), h('dd', describeCopy(live.status.copy)), versions && [h('dt', 'Release'), h('dd', describeRelease(versions))]));
  });
}

const describeCopy = ({ keepers, reached, unsent, lag_s }) =>
  `${reached} of its ${plural(keepers, 'holder')} reached; ${unsent ? `most keepers lack ${plural(unsent, 'commit')}, of the last ${length(lag_s)}` : 'up to date'}`;

function describeRelease({ ledger, replicas }) {
  const programs = replicas.map(program => program.answers ? `build ${program.commit}` + (program.ledger === ledger ? '' : ` (ledger ${program.ledger})`) : 'no answer');
  return `ledger ${ledger}; ${new Set(programs).size === 1 ? `every replica runs ${programs[0]}` : programs.map((program, i) => `replica ${i}: ${program}`).join(', ')}`;
}

function nationTable(mandates) {
  const links = { self: badge('self', 'this nation'), direct: badge('own', 'direct'), relayed: badge('borrow', 'relayed'), none: badge('lost', 'out of reach'), unknown: badge('doubt', 'not known') };
  const peak = Math.max(5, ...live.rates.flat());
  return table(['Nation', 'Link', '#Last heard', '#Stations', 'Mandate', '#Deeds given', '#Granted', 'Grants, last minute'], nations().map(nation => {
    const { feeds, age_ms: ageMs } = partner(nation) ?? live.status;
    const stations = live.stations.filter(station => station.nation === nation), reachable = countReachable(stations) ?? '?';
    const age = ageMs == null || isStale() ? '–' : ageMs < 0 ? 'not since start' : ageMs < 10000 ? `${(ageMs / 1000).toFixed(1)} s ago` : `${length(ageMs / 1000)} ago`;
    return h('tr', h('td', nationTag(nation)), h('td', links[linkTo(nation)].cloneNode(true)),
      h('td.number.age', { class: linkTo(nation) === 'none' && 'wrong' }, age),
      h('td.number', { class: reachable < stations.length && 'wrong' }, `${reachable} / ${stations.length}`),
      h('td', mandates.filter(mandate => mandate.nation === nation).map(({ mandate, revoked, satellites }) =>
        badge(revoked ? 'lost' : 'self', `no. ${mandate}, ${revoked ? 'revoked' : 'in force'}${satellites ? ` on ${satellites.length}` : ''}`))),
      h('td.number', count(feeds.deeds)), h('td.number', count(feeds.orders)), h('td', spark(nation, peak)));
  }), '');
}

function spark(nation, peak) {
  const rates = live.rates[nation] ?? [], left = 180 - 3 * (rates.length - 1);
  const line = rates.map((rate, i) => `L${left + 3 * i} ${(23 - 22 * rate / peak).toFixed(1)}`).join('');
  return h('span.spark', svg('svg', { viewBox: '0 0 180 24', preserveAspectRatio: 'none', height: 24, style: tint(nation), 'aria-hidden': 'true' }, svg('path', { d: `M0 23H${Math.min(left, 180)}${line}V23z` })),
    `${Math.round(rates.at(-1) ?? 0)} / s`);
}

// A loan comes back by a deed the other way, which must not pass for a second loan.
function netOf(loans) {
  return loans.map(loan => {
    const back = loans.find(({ giver, receiver }) => giver === loan.receiver && receiver === loan.giver);
    const left = name => Math.max(0, loan[name] - (back?.[name] ?? 0));
    return { ...loan, seconds: left('seconds'), energy_j: left('energy_j'), storage_mb: left('storage_mb') };
  }).filter(({ seconds, energy_j, storage_mb }) => seconds + energy_j + storage_mb > 0);
}

function loanTable(loans) {
  const most = Math.max(1, ...loans.map(loan => loan.energy_j));
  return table(['From ↓ to →', ...nations().map(nationName)], nations().map(giver => h('tr', h('td', nationTag(giver)), nations().map(receiver => {
    const loan = loans.find(l => l.giver === giver && l.receiver === receiver);
    if (!loan) return h('td.dim', giver === receiver ? '' : '·');
    return h('td.loan', { style: { ...tint(giver), '--weight': `${Math.round(8 + 30 * loan.energy_j / most)}%` }, title: `${plural(loan.deeds, 'deed')}, ${loan.in_transit} in transit` },
      h('b', length(loan.seconds)), loan.energy_j + loan.storage_mb > 0 && h('small', `${energy(loan.energy_j)} · ${storage(loan.storage_mb)}`));
  }))), '');
}

function motionList(motions, vote) {
  if (!motions.length) return h('p.empty', 'There is no motion. It takes a majority of nations to revoke a mandate, or to grant the next.');
  return motions.toSorted((a, b) => a.carried - b.carried).map(motion => h('article', { 'data-key': motion.id },
    h('p', motion.carried ? badge('self', 'carried') : badge('borrow', motion.failed ? 'failed' : 'open'), h('b', sentence(purpose(motion)))),
    motion.reason && h('p', h('bdi', `“${motion.reason}”`)),
    motion.key && h('p.dim', 'With the key ', h('code', motion.key)),
    motion.satellites && h('p.dim', motion.satellites.map(satelliteName).join(', ')),
    motion.voters?.length > 0 && h('p.dim', `${plural(motion.voters.length, 'vote')}, ${motion.needed} needed: ${together(motion.voters.map(nationName))}.`),
    motion.place && h('p.dim', `Ruling ${motion.place}, signed by ${together(motion.signers.map(nationName))}.`),
    motion.failed && h('p.dim', 'It takes no more votes. Propose it again if it is still wanted.'),
    !motion.carried && !motion.failed && motion.signers_needed && h('p.dim', `With its votes, it carries once ${motion.signers_needed} nations are in touch.`),
    !motion.carried && !motion.failed && mayAdminister() && !motion.voters.includes(live.status.nation) && h('button', { onclick: () => vote(motion) }, 'Vote for it')));
}

function trailTable(acts) {
  const incidents = (live.status.incidents ?? []).slice(-5).map(({ nation, detail }) =>
    h('tr', h('td', badge('lost', 'incident')), h('td', nationTag(nation)), h('td.rest', { title: detail }, detail)));
  return table(['When', 'Who', 'What'], [...incidents, ...acts.map(({ at, by, action, detail = '' }) =>
    h('tr', h('td.time', time(at)), h('td', by), h('td.rest', { title: detail }, h('b', action), ` ${detail.replace(`${action} `, '')}`)))], 'Nobody has done anything yet.');
}
