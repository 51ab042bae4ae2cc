# S1067: the check of rights admitted commands about other datasets

The model that wrote the table of rights found it in the code, and that test showed it at the check. No client sends such commands, and none was sent to a cluster.

**Cause.** A command that named members was checked only against those, whatever its action, and a deletion only against its name. A controller acts on some commands outside the fold, and deletes a stream's topic by the id alone. A push could also call itself a restore with only the write right.

**Fix.** Only a group's own actions are judged by the members alone. A deletion needs the right on the dataset of its id too, a restore's push needs the admin right, and `retire_repeated` is for nodes.

**Test.** `RightsTableIT`, with the table `rights.txt`.

**Cost.** None.
