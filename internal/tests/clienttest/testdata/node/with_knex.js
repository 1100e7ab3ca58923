// Creates and uses a table with Knex's default id.
import assert from 'node:assert/strict';
import connect from 'knex';

const knex = connect({ client: 'pg', connection: process.argv[2] });
await knex.schema.createTable('notes', (table) => {
  table.increments();
  table.uuid('token').defaultTo(knex.fn.uuid());
  table.string('text');
  table.timestamps(true, true);
});
const added = await knex('notes').insert([{ text: 'a' }, { text: 'b' }], ['id', 'token']);
assert.deepEqual(added.map((row) => row.id), [1, 2]);
await knex.transaction((transaction) => transaction('notes').where({ id: 2 }).update({ text: 'c' }));
assert.equal((await knex('notes').where({ token: added[1].token }).first()).text, 'c');
await knex('notes').truncate();
assert.deepEqual(await knex('notes').insert({ text: 'd' }, ['id']), [{ id: 1 }]);

await knex.schema.createTable('parts', (table) => {
  table.uuid('id').primary();
});
await knex('parts').insert({ id: added[0].token });
await knex.destroy();
