// Has Prisma's command generate and deploy the migrations of two releases of a schema, and those that take them back.
import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdirSync, symlinkSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import pg from "pg";

const [url, folder] = process.argv.slice(2);
symlinkSync(fileURLToPath(new URL("node_modules", import.meta.url)), `${folder}/node_modules`);
// With an adapter and the engine type "client", Prisma uses only what is in its packages, and downloads no native engine.
writeFileSync(`${folder}/prisma.config.mjs`, `
import { PrismaPg } from "@prisma/adapter-pg";
export default { experimental: { adapter: true }, engine: "js", schema: "schema.prisma", adapter: async () => new PrismaPg({ connectionString: ${JSON.stringify(url)}, allowExitOnIdle: true }) };`);

function prisma(...words) {
  const done = spawnSync("node", ["node_modules/prisma/build/index.js", ...words], { cwd: folder, encoding: "utf8", env: { ...process.env, CHECKPOINT_DISABLE: "1" } });
  assert.equal(done.status, 0, `${words.join(" ")}: ${done.stdout}${done.stderr}`);
  return done.stdout;
}

const head = `generator client {\n provider = "prisma-client-js"\n engineType = "client"\n}\ndatasource db {\n provider = "postgresql"\n url = "postgresql://unused"\n}\n`;
const schema = (second) => `${head}
model Crew {
  id     Int     @id @default(autoincrement())
  name   String  @db.VarChar(${second ? 40 : 10}) ${second ? "@unique" : ""}
  orders Order[]
}
model Order {
  id      Int    @id @default(autoincrement())
  crewId  Int${second ? "?" : ""}
  crew    Crew${second ? "?" : ""} @relation(fields: [crewId], references: [id] ${second ? ", onDelete: Cascade" : ""})
  cost    ${second ? "Float" : "Int"}
  status  String @default("${second ? "new" : "open"}")
  details Json   @default("{}")
  @@index([status${second ? ", cost(sort: Desc)" : ""}])
}`;

let count = 0;
writeFileSync(`${folder}/schema.prisma`, head);
// As for any database that already has tables, an empty migration stands for those.
mkdirSync(`${folder}/migrations/0_baseline`, { recursive: true });
writeFileSync(`${folder}/migrations/0_baseline/migration.sql`, "");
prisma("migrate", "resolve", "--applied", "0_baseline");

function release(next) {
  writeFileSync(`${folder}/next.prisma`, next);
  const script = prisma("migrate", "diff", ...(count ? ["--from-schema-datamodel", "schema.prisma"] : ["--from-empty"]), "--to-schema-datamodel", "next.prisma", "--script");
  mkdirSync(`${folder}/migrations/${++count}_release`, { recursive: true });
  writeFileSync(`${folder}/migrations/${count}_release/migration.sql`, script);
  writeFileSync(`${folder}/schema.prisma`, next);
  prisma("migrate", "deploy");
}

const client = new pg.Client(url);
await client.connect();
const refusal = (statement) => client.query(statement).then(() => "", (error) => error.code);

release(schema(false));
await client.query(`INSERT INTO "Crew" (name) VALUES ('night'); INSERT INTO "Order" ("crewId", cost) VALUES (1, 3)`);
assert.equal(await refusal(`DELETE FROM "Crew"`), "23503");
release(schema(true));
assert.equal(await refusal(`INSERT INTO "Crew" (name) VALUES ('night')`), "23505");
await client.query(`UPDATE "Crew" SET id = 5`);
assert.deepEqual((await client.query(`SELECT "crewId", cost, details FROM "Order"`)).rows, [{ crewId: 5, cost: 3, details: {} }]);
release(schema(false));
assert.equal(await refusal(`DELETE FROM "Crew"`), "23503");
release(head);
assert.equal(await refusal(`TABLE "Order"`), "42P01");
await client.end();
