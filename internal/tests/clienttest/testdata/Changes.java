// Follows a feed with pgJDBC's defaults. The arguments are the URL, the user and the password.
import java.sql.*;
import java.util.concurrent.*;

public class Changes {
    static String position = null;

    static void expect(PreparedStatement changes, String wait, String want) throws SQLException {
        changes.setString(1, position);
        changes.setString(2, wait);
        String got = "";
        try (ResultSet rows = changes.executeQuery()) {
            while (rows.next()) {
                position = rows.getString("position");
                got += rows.getInt("diff") + ":" + rows.getObject("id") + " ";
            }
        }
        if (!got.equals(want)) throw new AssertionError(got + "is not " + want);
    }

    public static void main(String[] args) throws Exception {
        try (Connection reader = DriverManager.getConnection(args[0], args[1], args[2]);
             Connection writer = DriverManager.getConnection(args[0], args[1], args[2]);
             PreparedStatement changes = reader.prepareStatement("SELECT * FROM shoal.changes('followed', after => ?, wait => ?)")) {
            expect(changes, "1 min", "1:1 0:null ");
            // From the fifth run on, the driver prepares the statement on the server.
            for (int i = 0; i < 8; i++) expect(changes, "1 ms", "0:null ");
            ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
            timer.schedule(() -> writer.createStatement().execute("INSERT INTO followed VALUES (2)"), 100, TimeUnit.MILLISECONDS);
            timer.shutdown();
            expect(changes, "1 min", "1:2 ");
            timer.awaitTermination(1, TimeUnit.MINUTES);
        }
    }
}
