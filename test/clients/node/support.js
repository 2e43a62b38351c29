import { execFile } from 'node:child_process';
import { promisify, stripVTControlCharacters } from 'node:util';

export const connectionString = process.env.DATABASE_URL;

// Runs a script of an installed package, and returns its output.
export async function runTool(script, args, environment = {}) {
  const { stdout, stderr } = await promisify(execFile)(process.execPath, [`node_modules/${script}`, ...args], {
    env: { ...process.env, ...environment },
  });
  return stripVTControlCharacters(stdout + stderr);
}
