# sources-4: the manifests allow versions that do not compile

**Found by** a model that read the code against the documents of its dependencies.

**How it showed.** Added to a project whose lock file had bytes 1.9 or rustix 1.0, the library did not compile.

**Cause.** The manifests said `"1"`, and only the newest versions were ever built.

**Fix.** Each of the libraries' dependencies requires at least the version in `Cargo.lock`. Raising only those two would have left
forty bounds that nobody has tried, and finding the true least ones takes a nightly Cargo.

**Test.** `no_library_allows_an_older_dependency_than_it_is_tested_with`, which failed before.

**Cost.** Adding Moorline updates those crates in a project's lock file, and an update of ours must raise the manifests too.
