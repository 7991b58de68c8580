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

// refusal, given to catch, returns a problem that trying again wouldn't mend, and throws any other.
export const refusal = problem => problem.final ? problem : Promise.reject(problem);

async function call(path, { isFile, ...options } = {}) {
  const secret = token.get();
  let response, body;
  try {
    response = await fetch(`/v1/${path}`, {
      ...options, cache: 'no-store', credentials: 'omit', signal: AbortSignal.timeout(isFile ? 600000 : 8000),
      headers: { 'Authorization': `Bearer ${secret}`, 'Content-Type': 'application/json' },
    });
    body = await (isFile && response.ok ? response.blob() : response.json());
  } catch {
    throw new Problem(0, 'this replica does not answer');
  }
  if (response.status === 401 && secret === token.get()) dispatchEvent(new Event('unauthorized'));
  if (response.ok || body.state === 'refused') return body; // a refusal is an answer
  throw new Problem(response.status, body.detail, body.code);
}

export const query = parameters => new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ''));
export const get = (path, parameters = {}) => call(`${path}?${query(parameters)}`);
export const list = async (path, parameters) => (await get(path, parameters)).items;
export const post = (path, body = {}) => call(path, { method: 'POST', body: JSON.stringify(body) });
export const put = (path, body) => call(path, { method: 'PUT', body: JSON.stringify(body) });
export const remove = path => call(path, { method: 'DELETE' });

// A plain link would go without the token, so the page fetches the file and hands it to the browser.
export async function download(path, parameters) {
  const href = URL.createObjectURL(await call(`${path}?${query(parameters)}`, { isFile: true }));
  Object.assign(document.createElement('a'), { href, download: path }).click();
  URL.revokeObjectURL(href);
}

export const pause = ms => new Promise(resolve => setTimeout(resolve, ms));

export const freshID = prefix => `${prefix}-${Array.from(crypto.getRandomValues(new Uint8Array(5)), byte => byte.toString(16).padStart(2, '0')).join('')}`;

// insist is a post that outlasts an election. It is only for what is harmless to repeat.
export async function insist(path, body) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await post(path, body);
    } catch (problem) {
      if (problem.final || attempt === 6) throw problem;
      await pause(500);
    }
  }
}

// What is failing just now: an error for each poll.
export const failures = new Map();

// poll repeats work until signal aborts, and returns a function that hurries
// the next round. It rests while the tab is hidden, and for longer after a slow
// round, so that a busy node is asked less.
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
      const restMs = Math.max(everyMs, Math.min(10 * (performance.now() - began), 4 * everyMs));
      if (!hurried) await new Promise(resolve => setTimeout(wake = resolve, restMs));
    }
    failures.delete(work);
  })();
  signal.addEventListener('abort', hurry);
  return hurry;
}
