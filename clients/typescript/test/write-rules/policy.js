// The write rules of the cluster, and their model. Only some seeds write to their record.

/** From this seed on, nurses also write to `RULED_RECORD`. */
export const FIRST_POLICY_SEED = 1_000_001;
export const RULED_RECORD = 'visit';

export const POLICY = {
  version: 1,
  rules: [
    {
      recordPrefix: RULED_RECORD,
      roles: { update: ['nurse'], delete: ['nurse'] },
      fields: { unit: false },
    },
  ],
};

export function getRole(user) {
  return user.startsWith('nurse-a') ? 'nurse' : 'aide';
}

/** Returns the checks that `operations` of `write` violate in a chart that has `records`. */
export function listViolatedChecks(write, operations, records) {
  return operations
    .filter(({ record }) => record === RULED_RECORD)
    .flatMap(({ op, set }) => {
      const action = op === 'delete' ? 'delete' : records[RULED_RECORD] ? 'update' : 'create';
      return [
        ...(action !== 'create' && write.role !== 'nurse' ? [`roles.${action}`] : []),
        ...(set?.unit ? ['fields'] : []),
      ];
    });
}
