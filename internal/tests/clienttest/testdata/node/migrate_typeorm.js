// Has TypeORM generate and run the migrations of two releases of a model, and take them back.
import assert from "node:assert/strict";
import { DataSource, EntitySchema } from "typeorm";

const model = (second) => [
  new EntitySchema({
    name: "Crew",
    columns: { id: { type: "int", primary: true, generated: true }, name: { type: "text", unique: second, nullable: !second } },
  }),
  new EntitySchema({
    name: "Order",
    columns: {
      id: { type: "int", primary: true, generated: true },
      status: { type: "varchar", length: 8, default: second ? "new" : "open" },
      cost: { type: "numeric", precision: second ? 10 : 6, scale: 2, nullable: second },
      details: { type: "jsonb", default: {} },
    },
    relations: {
      crew: { type: "many-to-one", target: "Crew", onDelete: second ? "CASCADE" : "RESTRICT" },
      helpers: { type: "many-to-many", target: "Crew", joinTable: true },
    },
    indices: [{ columns: ["status"] }, ...(second ? [{ columns: ["crew", "cost"], unique: true }] : [])],
    checks: second ? [{ expression: `"cost" >= 0` }] : [],
  }),
];

const migrations = [];
const open = (second) => new DataSource({ type: "postgres", url: process.argv[2], entities: model(second), migrations }).initialize();
const refusal = (work) => work.then(() => "", (error) => error.driverError.code);

async function release(second) {
  let source = await open(second);
  const { upQueries, downQueries } = await source.driver.createSchemaBuilder().log();
  const each = (queries) => async (runner) => {
    for (const { query, parameters } of queries) await runner.query(query, parameters);
  };
  const name = `Release${1700000000000 + migrations.length}`;
  migrations.push(class { name = name; up = each(upQueries); down = each(downQueries.reverse()); });
  await source.destroy();
  source = await open(second);
  assert.equal((await source.runMigrations()).length, 1);
  assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
  return source;
}

let source = await release(false);
const crew = await source.getRepository("Crew").save({ name: "night" });
await source.getRepository("Order").save({ cost: 3, crew, helpers: [crew], details: { a: [1] } });
assert.equal(await refusal(source.getRepository("Crew").delete(crew.id)), "23503");
await source.destroy();

source = await release(true);
const orders = source.getRepository("Order");
assert.equal(await refusal(source.getRepository("Crew").insert({ name: "night" })), "23505");
assert.equal(await refusal(orders.insert({ cost: 3, crew })), "23505");
assert.equal(await refusal(orders.insert({ cost: -1 })), "23514");
await source.transaction(async (manager) => {
  const locked = await manager.findOne("Order", { where: { status: "open" }, lock: { mode: "pessimistic_write" } });
  assert.deepEqual(locked, { id: 1, status: "open", cost: "3.00", details: { a: [1] } });
});
await source.undoLastMigration();
assert.equal(await refusal(source.getRepository("Crew").delete(crew.id)), "23503");
await source.undoLastMigration();
assert.equal(await source.createQueryRunner().hasTable("order"), false);
await source.destroy();
