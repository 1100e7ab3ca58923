"""Fills pgcli's completer from the catalogs as the program does, and asks it for names."""
import sys
import urllib.parse

from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from prompt_toolkit.document import Document

url = urllib.parse.urlparse(sys.argv[1])
completer, executor = PGCompleter(), PGExecute("shoal", url.username, url.password, url.hostname, url.port)
for refresh in CompletionRefresher.refreshers.values():
    refresh(completer, executor)

for typed, wanted in [("SELECT * FROM read", "readings"), ("SELECT * FROM equipment WHERE inst", "installed_at")]:
    offered = [completion.text for completion in completer.get_completions(Document(typed), None)]
    assert wanted in offered, offered
