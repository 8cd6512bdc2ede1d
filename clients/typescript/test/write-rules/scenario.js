import { Administrator } from './administrator.js';
import { Nurse } from './nurse.js';
import { Reviewer } from './reviewer.js';
import { Tablet } from './tablet.js';
import { TypeScriptApplication } from './typescript-application.js';
import { Ward } from './ward.js';

const STEPS_PER_PHASE = 45;

/** Each tablet's user and device. Equal pairs are two stores with one token. */
const TABLET_LAYOUTS = [
  ['a/1'],
  ['a/1', 'b/2'],
  ['a/1', 'b/2'],
  ['a/1', 'a/1', 'b/2'],
  ['a/1', 'a/2', 'b/3'],
];

const BASIC_STEP_WEIGHTS = {
  openForm: 10,
  saveForm: 28,
  saveWithoutVersion: 6,
  sync: 24,
  decideReview: 8,
};

/** Each seed has about half of these steps, so that no kind of fault always hides another. A revoked device applies no further write, so fewer seeds have one. */
const OPTIONAL_STEP_WEIGHTS = {
  saveWhileFollowing: 3,
  openReview: 3,
  restart: 2,
  dismissWrite: 2,
  admitPatient: 2,
  saveNoteOnUnknownPatient: 1,
  wipe: 2,
  signInOtherUser: 2,
  restartWithoutToken: 2,
  reassignPatient: 4,
  toggleMembership: 3,
  revokeDevice: 1,
  purgeRecord: 2,
  purgePatient: 1,
  purgeDiscardedWrite: 2,
};

const FAULT_WEIGHTS = {
  none: 8,
  blockedPull: 3,
  blockedPush: 3,
  lostResponse: 2,
  lostResponseAndBlockedPull: 1,
};

/** The random steps of one seed. Its steps run one at a time, and touch only its own ward. */
export class Scenario {
  #nurses = [];

  constructor(seed, cluster, javaProcess) {
    const ward = new Ward(seed, cluster);
    Object.assign(this, { ward, javaProcess, random: ward.random, report: ward.report });
    this.administrator = new Administrator(ward);
    this.reviewer = new Reviewer(ward);
    this.users = ['a', 'b'].map((name) => ward.createId(`nurse-${name}`));
    const optionalWeights = Object.entries(OPTIONAL_STEP_WEIGHTS).filter(([step]) =>
      this.random.nextBoolean(step === 'revokeDevice' ? 20 : 50),
    );
    this.stepWeights = { ...BASIC_STEP_WEIGHTS, ...Object.fromEntries(optionalWeights) };
  }

  async setUp() {
    const { ward, random } = this;
    const [north, south] = ward.teams;
    for (const team of ward.teams) {
      await ward.callAdmin('PUT', `teams/${team}`);
    }
    for (const user of this.users) {
      await ward.setMembership(user, north, true);
      await ward.setMembership(user, south, random.nextBoolean());
    }
    await ward.importPatient(random.pickElement([[north], [south, north]]));
    await ward.importPatient(random.pickElement([[north], [south]]));
    for (const [index, identity] of random.pickElement(TABLET_LAYOUTS).entries()) {
      const [user, device] = identity.split('/');
      const isJava = random.nextBoolean();
      const tablet = new Tablet(
        ward,
        `${isJava ? 'java' : 'typescript'}-${index}`,
        isJava ? this.javaProcess.createApplication() : new TypeScriptApplication(),
        { user: ward.createId(`nurse-${user}`), device: `tablet-${device}` },
      );
      this.report.addStep(
        `${tablet.name} belongs to ${identity}, in ${ward.listTeams(tablet.owner)}`,
      );
      ward.tablets.push(tablet);
      this.#nurses.push(new Nurse(ward, tablet));
      await tablet.start(() => ward.cluster.urls[index]);
    }
  }

  async runSteps() {
    for (let index = 0; index < STEPS_PER_PHASE; index++) {
      await this.#runStep(this.random.pickWeighted(this.stepWeights));
    }
    for (const tablet of this.ward.tablets.filter(({ tokenKind }) => tokenKind !== 'owner')) {
      await tablet.signInOwner('offline');
    }
    await this.ward.checkTextsAreReadable();
  }

  /** Leaves a purge that at most one store has pulled. */
  async purgeAndSyncOneTablet() {
    if (this.stepWeights.purgeRecord) {
      await this.administrator.purgeRecord();
      await this.ward.tablets[0].sync('none');
    }
  }

  async handleRestore() {
    await this.ward.recordRestore();
    await this.administrator.repeatChanges();
  }

  /** After a sync, nothing explains a hold, so each tablet's last write must be applied. */
  async finish() {
    for (const nurse of this.#nurses) {
      await nurse.tablet.sync('none');
      await nurse.saveWithoutVersion();
      await nurse.tablet.sync('none');
    }
    await this.ward.checkTextsAreReadable();
  }

  async #runStep(step) {
    const { random } = this;
    const nurse = random.pickElement(this.#nurses);
    const { tablet } = nurse;
    const actor = [nurse, this.reviewer, this.administrator].find((actor) => step in actor);
    if (actor) {
      await actor[step]();
    } else if (tablet.tokenKind !== 'owner') {
      await (random.nextBoolean(70)
        ? tablet.signInOwner(random.pickWeighted(FAULT_WEIGHTS))
        : tablet.sync('none'));
    } else if (step === 'sync') {
      await tablet.sync(random.pickWeighted(FAULT_WEIGHTS));
    } else if (step === 'signInOtherUser') {
      await nurse.openForm();
      await tablet.signInOtherUser(this.users.find((user) => user !== tablet.owner.user));
      await nurse.saveForm();
    } else if (step === 'wipe') {
      const device = random.pickElement([tablet.owner.device, `tablet-${random.nextHex()}`]);
      await tablet.wipe(random.nextBoolean(20), { user: random.pickElement(this.users), device });
    } else if (step === 'dismissWrite') {
      const listed = random.pickElement(
        (await tablet.listWrites()).filter(({ status }) => status !== 'queued'),
      );
      await (listed && tablet.dismissWrite(listed));
    } else {
      await tablet[step]();
    }
  }
}
