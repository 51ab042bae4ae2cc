# H425: with TLS, only an admin of all datasets could erase

An independent tester (a model) was told that the controller didn't know the dataset. Erasures are the first calls to a controller that name a dataset by its id, and its check of rights had no way to find the name.
It now looks in the control state. `SecurityIT.aDatasetsOwnAdminErasesKeys` covers it.
