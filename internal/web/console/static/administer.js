// What an administrator decides: the lending policy, gifts, tokens and blackouts, and the month's lending to judge by.

import { freshID, get, insist, list, poll, post, put, remove } from './api.js';
import { blackoutsPanel } from './blackouts.js';
import { field, h, numberField, panel, select, show, table } from './dom.js';
import { action, attempt, satelliteChoice, timeField, timeOf } from './forms.js';
import { live, mayAdminister, nations, now, stamp } from './live.js';
import { orbitsPanel } from './orbits.js';
import { badge, count, energy, length, meter, nationName, nationTag, satelliteName, storage, time, tint } from './words.js';

export const title = 'Administer';

const dayS = 86400;
const partners = () => nations().filter(nation => nation !== live.status.nation);

export function open(root, _, signal) {
  root.append(
    h('div.column', policyPanel(signal), mayAdminister() && [giftPanel(), orbitsPanel()]),
    h('div.column', balancePanel(signal), blackoutsPanel(signal)),
    mayAdminister() ? tokensPanel(signal) : '');
}

function policyPanel(signal) {
  const body = h('div');
  // It is read once, or a poll would overwrite what is being typed.
  const read = new AbortController();
  poll(AbortSignal.any([signal, read.signal]), 1000, async () => {
    body.replaceChildren(policyForm(await get('policy')));
    read.abort();
  });
  return panel('policy', 'Lending policy', body);
}

function policyForm(policy) {
  const policyForm = action('policy', async values => {
    const names = values.satellites.split(/[\s,]+/).filter(Boolean);
    const satellites = names.map(name => live.satellites.findIndex(({ satellite }) => satelliteName(satellite) === name || `${satellite}` === name));
    if (satellites.includes(-1)) return h('span.wrong', `No satellite is called ${names[satellites.indexOf(-1)]}.`);
    await put('policy', {
      reserve_percent: +values.reserve_percent, barred_partners: partners().filter(nation => values[`bar-${nation}`]), barred_satellites: satellites,
      retention_s: Math.round(values.retention_days * dayS),
    });
    return 'Saved. It holds from the next ask on.';
  },
  numberField('Never lend, %', 'reserve_percent', { min: 0, max: 100, required: true, value: policy.reserve_percent }),
  numberField('Keep history, days', 'retention_days', { min: 0, step: 'any', required: true, value: policy.retention_s / dayS }),
  h('fieldset.wide', h('legend', 'Lend nothing to'), partners().map(nation =>
    h('label', h('input', { type: 'checkbox', name: `bar-${nation}`, checked: policy.barred_partners.includes(nation) }), nationName(nation)))),
  field('Lend nothing of these satellites', h('input', {
    name: 'satellites', value: policy.barred_satellites.map(satelliteName).join(', '), placeholder: 'names or numbers', autocomplete: 'off',
  }), 'double'),
  mayAdminister() && h('button', 'Save'));
  for (const control of policyForm.elements) control.disabled = !mayAdminister();
  return policyForm;
}

function giftPanel() {
  let id = freshID('gift'); // kept until it is answered, so that a second press can't give twice
  return panel('gift', 'Give quota', action('gift', async ({ receiver, satellite, hour, ...amounts }) => {
    const what = `${length(+amounts.seconds)}, ${energy(+amounts.energy_j)} and ${storage(+amounts.storage_mb)} of ${satelliteName(satellite)} to ${nationName(+receiver)}`;
    if (!confirm(`Give ${what}? Only they can give it back.`)) return '';
    const deed = await insist('deeds', {
      id, receiver: +receiver, satellite: +satellite, hour: timeOf(hour), seconds: +amounts.seconds, energy_j: +amounts.energy_j, storage_mb: +amounts.storage_mb,
    });
    id = freshID('gift');
    return `Deed ${deed.number} gives ${what}, in the hour from ${time(deed.hour).slice(0, -3)}.`;
  },
  field('To', select({ name: 'receiver', required: true }, [['', 'nation…'], ...partners().map(nation => [nation, nationName(nation)])])),
  field('Satellite', satelliteChoice(), 'double'),
  numberField('Seconds', 'seconds', { min: 0, max: 3600, placeholder: 0 }), numberField('Energy, J', 'energy_j', { min: 0, max: 2e9, placeholder: 0 }),
  numberField('Storage, MB', 'storage_mb', { min: 0, max: 2e9, placeholder: 0 }),
  timeField('In the hour of, UTC', 'hour', { required: true, value: `${stamp(now() + dayS).slice(0, 13)}:00` }), h('button', 'Give')));
}

function balancePanel(signal) {
  const rows = h('div.scroll');
  const period = select({ 'aria-label': 'Period', class: 'end', onchange: () => hurry() }, [[30, 'in the last 30 days'], [7, 'in the last 7 days'], [0, 'from today on']]);
  const doubt = h('p.outcome.hot');
  const hurry = poll(signal, 5000, async () => {
    // Deeds count by the hour that they are for, and some that are made are for days to come.
    const { loans, partial } = await get('loans', { from: stamp(now() - period.value * dayS), to: stamp(now() + 4 * dayS) });
    show(doubt, partial && 'Some deeds are left out, since this replica has not kept them all.');
    const us = live.status.nation, nothing = { deeds: 0, seconds: 0, energy_j: 0, storage_mb: 0 };
    const between = (giver, receiver) => loans.find(loan => loan.giver === giver && loan.receiver === receiver) ?? nothing;
    const most = Math.max(1, ...partners().flatMap(nation => [between(us, nation).seconds, between(nation, us).seconds]));
    const cell = (loan, giver) => h('td', { title: `${count(loan.deeds)} deeds` },
      loan.deeds ? [`${length(loan.seconds)} · ${energy(loan.energy_j)} · ${storage(loan.storage_mb)}`, meter(loan.seconds, most, { style: tint(giver) })] : h('span.dim', 'nothing'));
    show(rows, table(['Partner', 'We lent them', 'They lent us'], partners().map(nation =>
      h('tr', h('td', nationTag(nation)), cell(between(us, nation), us), cell(between(nation, us), nation))), 'This nation has no partner.'));
  });
  return panel('balance', 'Lent and borrowed', [rows, doubt], period);
}

function tokensPanel(signal) {
  const rows = h('div.scroll'), complaint = h('p.outcome', { role: 'alert' });
  const hurry = poll(signal, 5000, async () => {
    const tokens = (await list('tokens')).toSorted((a, b) => !!a.revoked - !!b.revoked);
    show(rows, table(['Name', 'Role', 'Made', '~Revoke'], tokens.map(token => h('tr', { 'data-key': token.name, class: token.revoked && 'dim' },
      h('td.id', { title: token.name }, token.name), h('td', token.role), h('td.time', token.created ? time(token.created).slice(0, -3) : '–'),
      h('td.number', token.revoked ? badge('revoked') : h('button', { onclick: () => revoke(token), 'aria-label': `Revoke ${token.name}` }, 'Revoke')))),
    'There is only the bootstrap token.'));
  });
  async function revoke({ name }) {
    if (!confirm(`Revoke ${name} for good?${name === live.me.name ? ' You are signed in with it.' : ''}`)) return;
    show(complaint, await attempt(() => remove(`tokens/${encodeURIComponent(name)}`).then(() => '')));
    hurry();
  }
  const maker = action('token', async ({ name, role }) => {
    const { secret } = await post('tokens', { name, role });
    maker.reset();
    hurry();
    return [`Copy the secret of ${name} now. It is never shown again.`, h('code.secret', secret)];
  },
  field('Name', h('input', { name: 'name', required: true, maxlength: 128, autocomplete: 'off' })),
  field('Role', select({ name: 'role' }, ['read', 'task', 'administer'].map(role => [role, role]))), h('button', 'Make a token'));
  return panel('tokens', 'Tokens', [maker, complaint, rows]);
}
