// Talking to the node, gently.

// The token lives in this tab only. No cookie means no request that the browser
// would sign for another site.
export const token = {
  get: () => sessionStorage.getItem('token'),
  set: secret => sessionStorage.setItem('token', secret),
  clear: () => sessionStorage.removeItem('token'),
};

export class Problem extends Error {
  constructor(status, detail, code) {
    super(detail);
    this.status = status; // 0 without an answer
    this.code = code;
  }

  get final() { return this.status >= 400 && this.status < 500 && this.status !== 429; }
  get refilling() { return this.code === 'refilling'; }
}

let unanswered; // the last write, until it has a final answer

// What the replica last said was wrong with it. That tells more than a later silence.
let complaint;
const complaintLastsMs = 30000;

function silence(response) {
  const what = response?.status >= 400 ? `this replica does not answer, and a proxy says ${response.status}` : 'this replica does not answer';
  return new Problem(0, performance.now() - complaint?.atMs < complaintLastsMs ? `${what}. A moment ago it said: ${complaint.detail}` : what);
}

export const newWriteId = () => crypto.getRandomValues(new Uint32Array(4)).join('-');

const describe = (method, path, text) => `${method} ${path} ${text}`;

// id is a write's own, if it has one. It is null for a request that needs none.
async function call(path, options, { id, timeoutMs = 8000, read = response => response.json() } = {}) {
  const secret = token.get();
  // The id keeps a copy of a write from taking effect again, whether a proxy makes it or a second press.
  const request = options?.method && id !== null && describe(options.method, path, options.body);
  if (request && unanswered?.request !== request) unanswered = { request, id: newWriteId() };
  const write = request && { 'Boreal-Write-Id': id ?? unanswered.id };
  let response, body;
  try {
    response = await fetch(`/v1/${path}`, {
      ...options, cache: 'no-store', credentials: 'omit', signal: AbortSignal.timeout(timeoutMs + Math.floor((options?.body?.length ?? 0) / 4)), // a file may go at 4 kB/s
      headers: { 'Authorization': `Bearer ${secret}`, 'Content-Type': 'application/json', 'Boreal-Time': Math.floor(Date.now() / 1000), ...write },
    });
    body = await (response.ok ? read(response) : response.json());
  } catch {
    throw silence(response);
  }
  if (response.status === 503 && body.detail) complaint = { detail: body.detail, atMs: performance.now(), path };
  else if (response.status < 429 && path === complaint?.path) complaint = undefined;
  if (unanswered?.request === request && response.status < 429) unanswered = undefined;
  if (response.status === 401 && secret === token.get()) dispatchEvent(new Event('unauthorized'));
  if (response.ok || body.state === 'refused') return body; // a refusal is an answer
  throw new Problem(response.status, body.detail, body.code);
}

export const query = parameters => new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
export const get = (path, parameters = {}) => call(`${path}?${query(parameters)}`);
export const getSlowly = (path, parameters, read) => call(`${path}?${query(parameters)}`, {}, { timeoutMs: 600000, read });

// getExport fails unless what came ends as a whole export does, since a proxy can hide a break. A cell in quotes may hold an empty line too.
export async function getExport(parameters) {
  const { blob, incomplete } = await getSlowly('export', parameters, async response => ({ blob: await response.blob(), incomplete: response.headers.get('Boreal-Incomplete') }));
  const end = await blob.slice(-4).text(), unquoted = async () => !new Uint8Array(await blob.arrayBuffer()).reduce((open, byte) => open !== (byte === 0x22), false);
  if (parameters.format === 'geojson' ? end === '\n]}\n' : end.endsWith('\n\n') && await unquoted()) return { blob, incomplete };
  throw new Problem(0, 'the export was cut short, so nothing was saved');
}

export const send = (method, path, body, id) => call(path, { method, body: JSON.stringify(body) }, { id });
export const post = (path, body = {}, id) => send('POST', path, body, id);

// submit is post for a request that saves nothing, or whose body names what it saves. So the last write keeps its id for a second press.
export const submit = (path, body) => post(path, body, null);

const isRepeat = (method, path, body) => unanswered?.request === describe(method, path, JSON.stringify(body));

// ensure is send for a write that another desk can undo. The answer to a second press says only that the first took effect at some time.
// So a new write follows, unless stands finds the change in that answer.
export async function ensure(method, path, body, stands) {
  const repeats = isRepeat(method, path, body);
  const answer = await send(method, path, body);
  return repeats && !stands?.(answer) ? send(method, path, body) : answer;
}

// castVote is post for a nation's vote or proposal. A second press only settles the first, whose vote may since have carried, lapsed or been replaced.
// No new write follows unasked, since a proposal may by now be for another mandate, and its vote can't be taken back.
export async function castVote(path, body, nation) {
  const repeats = isRepeat('POST', path, body);
  const { carried, voters } = await post(path, body).catch(problem => repeats && problem.code === 'already_done' ? {} : Promise.reject(problem));
  if (!repeats || carried || voters?.includes(nation)) return;
  if (confirm('An earlier press, which got no answer, took effect at the time. This one only repeated it. Vote anew, as things stand now?')) await post(path, body);
  else throw new Problem(409, 'this press only repeated an earlier one, and cast no vote');
}

// refusal is for a catch: it returns a final no, and throws anything else on.
export function refusal(problem) {
  if (!problem.final) throw problem;
  return problem;
}

// A page may end early, even empty, so only its next says whether there is more.
// list returns every item, and its limit is only the size of a page. onPage sees all else that a page says.
export async function list(path, parameters, { most = Infinity, onPage } = {}) {
  const items = [];
  let cursor;
  do {
    const page = await get(path, { ...parameters, cursor });
    onPage?.(page);
    items.push(...page.items);
    cursor = page.next;
  } while (cursor && items.length < most);
  return items.slice(0, most);
}

// first returns as many items as its limit says, if there are so many.
export const first = (path, parameters) => list(path, parameters, { most: parameters.limit });

export const freshID = stem => `${stem}-${Array.from(crypto.getRandomValues(new Uint8Array(6)), byte => byte.toString(16).padStart(2, '0')).join('')}`;

export const pause = ms => new Promise(resolve => setTimeout(resolve, ms));

// What is failing just now: an error for each poll.
export const failures = new Map();

// poll repeats work until signal aborts, and returns a function that hurries
// the next round. It rests while the tab is hidden, and for longer after a slow
// round, so that a busy node is asked less. A round that failed is soon repeated, since its alarm stands until then.
export function poll(signal, everyMs, work) {
  let hurried, wake;
  const hurry = () => {
    hurried = true;
    wake?.();
  };
  document.addEventListener('visibilitychange', hurry, { signal });
  (async () => {
    await null; // work may use what poll returns
    while (!signal.aborted) {
      const began = performance.now();
      hurried = false;
      try {
        if (!document.hidden) await work();
        failures.delete(work);
      } catch (error) {
        if (!(error instanceof Problem)) reportError(error);
        failures.set(work, error);
      }
      const restMs = failures.has(work) ? Math.min(everyMs, 2000) : Math.max(everyMs, Math.min(10 * (performance.now() - began), 4 * everyMs));
      if (!hurried) await new Promise(resolve => setTimeout(wake = resolve, restMs));
    }
    failures.delete(work);
  })();
  signal.addEventListener('abort', hurry);
  return hurry;
}
