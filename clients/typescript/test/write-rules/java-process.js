import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import { ROOT_DIRECTORY } from '../support/files.js';

const START_SCRIPT = `. bin/find-java.sh && find_java_home javac && exec "$JAVA_HOME/bin/java" \
  -Xmx1g "$@" --enable-native-access=ALL-UNNAMED -cp 'cli/target/lib/*' \
  cli/src/test/java/io/epochsync/cli/JavaApplications.java`;

/** The JVM that runs all applications of the Java client. It needs the jars of a cluster start. */
export class JavaProcess {
  #child;
  #exit;
  #resolversById = new Map();
  #nextId = 0;

  constructor(jvmOptions = ['-XX:TieredStopAtLevel=1']) {
    this.#child = spawn('sh', ['-c', START_SCRIPT, 'sh', ...jvmOptions], {
      cwd: ROOT_DIRECTORY,
      stdio: ['pipe', 'pipe', 'inherit'],
    });
    this.#exit = once(this.#child, 'exit');
    createInterface(this.#child.stdout).on('line', (line) => {
      const response = JSON.parse(line);
      this.#resolversById.get(response.id)(response);
      this.#resolversById.delete(response.id);
    });
  }

  createApplication() {
    const application = this.#nextId++;
    return {
      runCommand: (command, parameters) =>
        this.#sendRequest({ application, command, ...parameters }),
    };
  }

  async stop() {
    this.#child.stdin.end();
    await this.#exit;
  }

  async #sendRequest(request) {
    const id = this.#nextId++;
    this.#child.stdin.write(`${JSON.stringify({ id, ...request })}\n`);
    const { result, error } = await Promise.race([
      new Promise((resolve) => this.#resolversById.set(id, resolve)),
      this.#exit.then(([code]) => ({ error: `the JVM exited with code ${code}` })),
    ]);
    if (error) {
      throw new Error(error);
    }
    return result;
  }
}
