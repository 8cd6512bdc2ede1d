const SYNC_TIMEOUT_MILLIS = 120_000;

/** Opens a Java client in `javaProcess`, and returns the part of a `SyncClient` that attachments need. */
export async function openJavaClient(javaProcess, { token, ...options }) {
  const { runCommand } = javaProcess.createApplication();
  await runCommand('setToken', { token });
  await runCommand('open', options);
  return {
    sync: () => runCommand('sync', { timeoutMillis: SYNC_TIMEOUT_MILLIS }),
    close: () => runCommand('close'),
    getPatient: (patient) => runCommand('readPatient', { patient }),
    listUploads: () => runCommand('listUploads'),
    dismissUpload: (key) => runCommand('dismissUpload', { key }),
    listWrites: async () =>
      (await runCommand('listWrites')).map(({ key, status, reason }) => ({
        key,
        result: status === 'queued' ? undefined : { status, reason },
      })),
    write: ({ patient, attachments: [{ bytes, ...attachment }] }) =>
      runCommand('attach', {
        patient,
        ...attachment,
        bytes: Buffer.from(bytes).toString('base64'),
      }),
    downloadAttachment: async (patient, record) => {
      const text = await runCommand('downloadAttachment', { patient, record });
      return text && { bytes: new Uint8Array(Buffer.from(text, 'base64')) };
    },
  };
}
