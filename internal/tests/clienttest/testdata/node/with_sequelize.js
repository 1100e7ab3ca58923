// Syncs and uses models with Sequelize's default id, and with a uuid.
import assert from 'node:assert/strict';
import { DataTypes, Sequelize } from 'sequelize';

const sequelize = new Sequelize(process.argv[2], { logging: false });
const Note = sequelize.define('Note', { text: DataTypes.STRING });
const Part = sequelize.define('Part', { id: { type: DataTypes.UUID, defaultValue: DataTypes.UUIDV4, primaryKey: true } });
await sequelize.sync();
await sequelize.sync();
const notes = [await Note.create({ text: 'a' }), ...(await Note.bulkCreate([{ text: 'b' }, { text: 'c' }]))];
assert.deepEqual(notes.map((note) => note.id), [1, 2, 3]);
await sequelize.transaction((transaction) => notes[1].update({ text: 'changed' }, { transaction }));
assert.equal((await Note.findByPk(2)).text, 'changed');
const part = await Part.create();
assert.equal((await Part.findByPk(part.id)).id, part.id);
await sequelize.close();
