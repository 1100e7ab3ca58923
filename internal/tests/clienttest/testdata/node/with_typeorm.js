// Lets TypeORM inspect a table, create one, and find that nothing is left to change.
import assert from "node:assert/strict";
import { DataSource, EntitySchema, In } from "typeorm";

const Tool = new EntitySchema({
  name: "Tool",
  columns: {
    id: { type: "int", primary: true, generated: true },
    name: { type: "varchar", length: 20 },
    wear: { type: "double precision", default: 0 },
    fitted: { type: "timestamptz", nullable: true },
  },
});
const source = await new DataSource({ type: "postgres", url: process.argv[2], entities: [Tool], synchronize: true }).initialize();
assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);

const runner = source.createQueryRunner();
const readings = await runner.getTable("readings");
assert.deepEqual(readings.primaryColumns.map((column) => column.name).sort(), ["device", "line", "plant", "sensor", "ts"]);
assert.equal((await runner.getTable("Spare parts")).findColumnByName("code").length, "4");
await runner.release();

const tools = source.getRepository(Tool);
const drill = await tools.save({ name: "drill" });
await tools.increment({ id: drill.id }, "wear", 1.5);
assert.deepEqual(await tools.findBy({ name: In(["drill", "saw"]) }), [{ id: drill.id, name: "drill", wear: 1.5, fitted: null }]);
await source.destroy();
