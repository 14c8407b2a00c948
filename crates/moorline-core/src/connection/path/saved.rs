//! A server's path in the record. What starts afresh is a client's.

use super::{AmplificationBudget, PathChange, PathManager};
use crate::snapshot::{Loading, Saved, Saving, schema};

impl<'a> Saved<'a, schema::Path<'a>> for PathManager {
    fn save(&'a self, cx: &mut Saving<'_>) -> schema::Path<'a> {
        let Self { route, budget, change, former_socket: _, has_migrated_unheard: _, has_new_socket: _ } = self;
        let path = schema::Path { route: route.save(cx), budget: budget.0, ..schema::Path::default() };
        let Some(change) = change else { return path };
        let PathChange {
            validation,
            frames,
            ids,
            ids_expire,
            migration: _,
            awaits_network: _,
            unproved_since: _,
            acked_challenges: _,
        } = &**change;
        let validation = validation.as_ref().map(|it| Box::new(it.save(cx)));
        schema::Path { validation, frames: frames.save(cx), ids: ids.save(cx), ids_expire: ids_expire.save(cx), ..path }
    }

    fn load(form: schema::Path<'a>, cx: &Loading<'_>) -> Option<Self> {
        let schema::Path { route, budget, validation, frames, ids, ids_expire } = form;
        let is_changing =
            validation.is_some() || !frames.is_empty() || !ids.is_empty() || ids_expire != schema::Time::NEVER;
        let change = PathChange {
            validation: Saved::load(validation.map(|it| *it), cx)?,
            frames: Saved::load(frames, cx)?,
            ids: Saved::load(ids, cx)?,
            ids_expire: Saved::load(ids_expire, cx)?,
            ..PathChange::default()
        };
        Some(Self {
            route: Saved::load(route, cx)?,
            budget: AmplificationBudget(budget),
            change: is_changing.then(|| Box::new(change)),
            former_socket: None,
            has_migrated_unheard: false,
            has_new_socket: false,
        })
    }
}

impl Saved<'_, Option<u32>> for AmplificationBudget {
    fn save(&self, _: &mut Saving<'_>) -> Option<u32> {
        self.0
    }

    fn load(form: Option<u32>, _: &Loading<'_>) -> Option<Self> {
        Some(Self(form))
    }
}
