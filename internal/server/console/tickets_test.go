package console_test

import (
	"testing"

	"shoal/internal/server/node/nodetest"
)

func TestATextThatTheBrowserSendsAgainRunsOnce(t *testing.T) {
	step := loggedIn(t, nodetest.Start(t, 1))
	step("set up", runs("CREATE TABLE stock AS SELECT 100 AS n"), do(`const real = fetch;
		window.fetch = async (path, options) => {
			if (options.body?.startsWith("UPDATE")) await real(path, options);
			return real(path, options);
		}`))
	step("the first reply is lost", runs("UPDATE stock SET n = n - 10"), holds(`$("#sql-status").innerText.includes("may or may not")`))
	step("it ran once", runs("SELECT '[' || n || ']' FROM stock"), holds(`$("#sql-result").innerText.includes("[90]")`))
}
