// The Web Locks that tell whose a subdirectory of the spool is. The browser releases a lock when the
// Worker that holds it ends.

/** Has the format's version, so that no version touches another's files. */
export const ROOT_NAME = "cuckoo-spool-v1";
/** A page that was just closed or reloaded can hold its lock a little longer. */
const LOCK_TIMEOUT_MS = 500;

/** @param {string} runId */
const getActiveLockName = (runId) => `${ROOT_NAME}-active/${runId}`;
/** @param {string} subdirectoryName */
const getOwnerLockPrefix = (subdirectoryName) => `${ROOT_NAME}-owner/${subdirectoryName}/`;

/**
 * Returns a function that releases the lock, or null if `signal` ends the wait for it.
 * @param {string} name
 * @param {AbortSignal} [signal]
 * @returns {Promise<(() => void) | null>}
 */
function acquireLock(name, signal) {
  return new Promise((resolve) => {
    const holdLock = () => new Promise((release) => resolve(() => release(null)));
    navigator.locks.request(name, { signal }, holdLock).catch(() => resolve(null));
  });
}

/**
 * For the session's Worker, which a slow disk does not block. Returns a function that ends the mark.
 * @param {string} runId
 */
export async function markRunActive(runId) {
  return (await acquireLock(getActiveLockName(runId)).catch(() => null)) ?? (() => {});
}

/**
 * False if the subdirectory's owner has ended, or has released it.
 * @param {string} subdirectoryName
 */
async function hasActiveOwner(subdirectoryName) {
  const names = ((await navigator.locks.query()).held ?? []).map(({ name }) => name ?? "");
  const prefix = getOwnerLockPrefix(subdirectoryName);
  const ownerLockName = names.find((name) => name.startsWith(prefix));
  // An owner takes that lock second, and one of an earlier release takes none.
  if (!ownerLockName) return names.includes(`${ROOT_NAME}/${subdirectoryName}`);
  return names.includes(getActiveLockName(ownerLockName.slice(prefix.length)));
}

/**
 * Returns a function that releases the subdirectory, or null if an active run has it. Throws if a run
 * that has ended still writes to it after `timeoutMs`.
 * @param {string} subdirectoryName
 * @param {string} runId
 * @param {number} timeoutMs
 */
export async function lockSubdirectory(subdirectoryName, runId, timeoutMs) {
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    // Nobody else asks for a run's own subdirectory, which does not exist yet.
    const signal = subdirectoryName === runId ? undefined : AbortSignal.timeout(LOCK_TIMEOUT_MS);
    const releaseLock = await acquireLock(`${ROOT_NAME}/${subdirectoryName}`, signal);
    if (releaseLock) {
      const releaseOwnerLock = await acquireLock(getOwnerLockPrefix(subdirectoryName) + runId);
      return () => {
        releaseLock();
        releaseOwnerLock?.();
      };
    }
    if (await hasActiveOwner(subdirectoryName)) return null;
    if (performance.now() > deadline) throw new Error("a closed client is still writing them");
  }
}
