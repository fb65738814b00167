//! `chainload-relay` still compiles the files beside this one.
