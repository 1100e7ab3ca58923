import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;

/** Uses Shoal through pgJDBC. The arguments are the URL, the user and the password. */
public class WithJDBC {
  static final Instant START = Instant.parse("2024-03-30T10:00:00Z");

  public static void main(String[] args) throws Exception {
    try (Connection conn = DriverManager.getConnection(args[0], args[1], args[2])) {
      expect(conn.isValid(60), true);
      expect(conn.getSchema(), "public");
      expect(conn.getTransactionIsolation(), Connection.TRANSACTION_READ_COMMITTED);
      queries(conn);
      metadata(conn);
      transactions(conn);
    }
  }

  /** From its fifth run, a statement is prepared on the server and gets binary results. */
  static void queries(Connection conn) throws SQLException {
    PreparedStatement query = conn.prepareStatement(
        "SELECT count(*), max(value), min(ts), avg(value)::numeric(4, 2) FROM readings WHERE plant = ? AND device = ANY(?) AND ts >= ? LIMIT ?");
    for (int minute = 0; minute < 10; minute++) {
      Instant from = START.plusSeconds(60 * minute);
      query.setString(1, "p01");
      query.setArray(2, conn.createArrayOf("text", new String[] {"d1", "d9"}));
      query.setTimestamp(3, Timestamp.from(from));
      query.setInt(4, 1);
      ResultSet row = query.executeQuery();
      row.next();
      expect(List.of(row.getLong(1), row.getDouble(2), row.getTimestamp(3).toInstant(), row.getBigDecimal(4)),
          List.of(10L - minute, 4.5, from, BigDecimal.valueOf(25 * (9 + minute), 2)));
      expect(row.getMetaData().getColumnTypeName(3), "timestamptz");
    }
  }

  static void metadata(Connection conn) throws SQLException {
    DatabaseMetaData metadata = conn.getMetaData();
    expect(column(metadata.getCatalogs(), "TABLE_CAT"), List.of("shoal"));
    expect(column(metadata.getSchemas(), "TABLE_SCHEM").contains("public"), true);
    expect(column(metadata.getTables(null, "public", "%e%s", new String[] {"TABLE", "VIEW"}), "TABLE_NAME"),
        List.of("Spare parts", "readings", "rejected_readings", "rejected_text_readings", "text_readings", "work_orders", "presses"));
    expect(column(metadata.getColumns(null, "public", "readings", "%"), "TYPE_NAME"),
        List.of("text", "text", "text", "text", "timestamptz", "float8"));
    expect(column(metadata.getColumns(null, "public", "Spare parts", "price"), "COLUMN_SIZE"), List.of("8"));
    expect(column(metadata.getPrimaryKeys(null, "public", "work_orders"), "COLUMN_NAME"), List.of("plant", "line", "device", "id"));
    expect(column(metadata.getImportedKeys(null, "public", "work_orders"), "PKTABLE_NAME"), List.of());
    expect(column(metadata.getTypeInfo(), "TYPE_NAME").contains("interval"), true);
  }

  static void transactions(Connection conn) throws Exception {
    conn.setAutoCommit(false);
    PreparedStatement insert = conn.prepareStatement("INSERT INTO readings VALUES ('p02', 'l1', ?, 'speed', ?, ?)");
    for (int n = 0; n < 100; n++) {
      insert.setString(1, "d" + n % 3);
      insert.setObject(2, START.plusSeconds(n).atOffset(ZoneOffset.UTC));
      insert.setDouble(3, n);
      insert.addBatch();
    }
    expect(Arrays.stream(insert.executeBatch()).sum(), 100);
    expect(conn.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY equipment (plant, line, device) FROM STDIN CSV", new StringReader("p02,l1,d0\n")), 1L);
    conn.commit();

    Statement statement = conn.createStatement();
    statement.setFetchSize(7);
    expect(column(statement.executeQuery("SELECT value FROM readings WHERE plant = 'p02' ORDER BY ts"), "value").size(), 100);

    statement.executeUpdate("INSERT INTO \"Spare parts\" (part) VALUES ('belt')", Statement.RETURN_GENERATED_KEYS);
    expect(column(statement.getGeneratedKeys(), "stock"), List.of("0"));
    conn.rollback();

    statement.setQueryTimeout(1);
    try {
      statement.execute("SELECT pg_sleep(60)");
      throw new AssertionError("the statement was not canceled");
    } catch (SQLException error) {
      expect(error.getSQLState(), "57014");
    }
  }

  static List<String> column(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }

  static void expect(Object got, Object want) {
    if (!got.equals(want)) {
      throw new AssertionError("got " + got + ", want " + want);
    }
  }
}
