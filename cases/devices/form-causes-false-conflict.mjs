// An edit of an imported value that its author saw is applied, also if a form of an admission is saved after it.
import { assertEqual, buildEdit, generateId, runScenarios } from '../harness/index.mjs';

const createScenario =
  ({ savesForm }) =>
  async (cluster, kind, logValues) => {
    const { team, device } = await cluster.createFixture(kind);
    const patient = generateId('patient');
    await device.write(
      buildEdit(patient, 'create', 'chart', { dose: '1 mg' }, { newPatientTeam: team }),
    );
    await device.openForm(patient);
    const records = [
      { record: 'chart', fields: { dose: '5 mg' } },
      { record: 'plan', fields: { visits: 'weekly' } },
    ];
    await cluster.callAdmin('POST', 'import', JSON.stringify({ patient, teams: [team], records }));
    await device.sync();
    logValues({ shown: await device.getRecords(patient), writes: await device.listWrites() });

    await device.write(buildEdit(patient, 'update', 'plan', { visits: 'daily' }));
    await device.write(
      buildEdit(
        patient,
        'create',
        'visit',
        { note: 'Dressing changed.' },
        savesForm ? { savesForm } : {},
      ),
    );
    await device.sync();
    logValues({ writes: await device.listWrites() });
    assertEqual((await cluster.getChart(patient)).plan, { visits: 'daily' }, 'the record plan');
  };

await runScenarios(
  {
    'the note comes from the form of the admission': createScenario({ savesForm: true }),
    'control: the note has the current base': createScenario({ savesForm: false }),
  },
  { kinds: ['java', 'node'] },
);
